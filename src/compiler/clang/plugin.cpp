// A pass plugin for Clang that completes the instrumentation of LLVM's ThreadSanitizer pass.

#include <llvm/IR/InstIterator.h>
#include <llvm/Passes/PassBuilder.h>
#include <llvm/Passes/PassPlugin.h>

#include "compiler/clang/instruction_checks.h"
#include "instrumentation/function_table.h"

namespace {

struct InstrumentationPass : llvm::PassInfoMixin<InstrumentationPass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& unit, llvm::ModuleAnalysisManager& /*manager*/) {
    std::vector<std::string_view> names;
    for (llvm::Function& function : unit) {
      if (function.isDeclarationForLinker()) continue;
      names.push_back(llvm::GlobalValue::dropLLVMManglingEscape(function.getName()));
      // This attribute would also hide the function's atomic loads and stores from the scheduler.
      function.removeFnAttr(llvm::Attribute::DisableSanitizerInstrumentation);
      for (llvm::Instruction& instruction : make_early_inc_range(instructions(function))) {
        heddle::compiler::instrument_instruction(instruction);
      }
    }
    unit.appendModuleInlineAsm(heddle::instrumentation::format_function_table(names));
    return llvm::PreservedAnalyses::none();
  }
};

// Clang adds the sanitizer passes at the same extension point, after those of plugins.
void register_pass(llvm::PassBuilder& builder) {
  builder.registerOptimizerLastEPCallback(
      [](llvm::ModulePassManager& manager, llvm::OptimizationLevel /*level*/) {
        manager.addPass(InstrumentationPass());
      });
}

}  // namespace

llvm::PassPluginLibraryInfo llvmGetPassPluginInfo() {
  return {LLVM_PLUGIN_API_VERSION, "heddle", LLVM_VERSION_STRING, register_pass};
}
