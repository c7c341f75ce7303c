// A pass plugin for Clang that completes the instrumentation of LLVM's ThreadSanitizer pass.

#include <llvm/ADT/StringExtras.h>
#include <llvm/Config/llvm-config.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>
#include <llvm/Passes/PassBuilder.h>
#include <llvm/Support/CommandLine.h>
#include <llvm/Support/FileSystem.h>
#include <llvm/Support/Path.h>
#if LLVM_VERSION_MAJOR >= 22
#include <llvm/Plugins/PassPlugin.h>
#else
#include <llvm/Passes/PassPlugin.h>
#endif

#include "compiler/assertion_records.h"
#include "compiler/clang/access_rewriter.h"
#include "compiler/clang/index_checks.h"
#include "compiler/clang/instruction_checks.h"
#include "compiler/clang/lexical_scopes.h"
#include "compiler/clang/red_zones.h"
#include "compiler/clang/scope_marks.h"
#include "compiler/clang/speculated_loads.h"
#include "compiler/source_section.h"
#include "runtime_api/markers.h"

namespace {

// Describes the files of the unit's instructions, and of the calls through which they were inlined.
void append_source_section(llvm::Module& unit) {
  llvm::DenseSet<const llvm::DIFile*> files;
  for (const llvm::Function& function : unit) {
    for (const llvm::Instruction& instruction : instructions(function)) {
      for (const llvm::DILocation* location = instruction.getDebugLoc().get(); location != nullptr;
           location = location->getInlinedAt()) {
        if (location->getFile() != nullptr) files.insert(location->getFile());
      }
    }
  }
  heddle::compiler::SourceSection section;
  for (const llvm::DIFile* file : files) {
    const std::string directory = file->getDirectory().str();
    const std::string path = file->getFilename().str();
    // Clang has applied -fdebug-prefix-map already, so `directory` may not exist.
    const bool is_in_directory = !path.starts_with('/') && llvm::sys::fs::exists(directory);
    section.add_file(is_in_directory ? (llvm::Twine(directory) + "/" + path).str() : path,
                     directory, path);
  }
  unit.appendModuleInlineAsm(section.format_assembly());
}

// Returns whether the unit has included heddle_builtins.h. A preprocessed file has not.
bool record_macros(llvm::DIMacroNodeArray nodes, heddle::compiler::AssertionRecords& records) {
  bool has_builtins = false;
  for (const llvm::DIMacroNode* node : nodes) {
    if (const auto* macro = llvm::dyn_cast<llvm::DIMacro>(node)) {
      records.record_macro(macro->getName(),
                           node->getMacinfoType() == llvm::dwarf::DW_MACINFO_define);
      has_builtins |= macro->getName() == "__HEDDLE_DECLARE_FUNCTIONS";
    } else {
      has_builtins |= record_macros(llvm::cast<llvm::DIMacroFile>(node)->getElements(), records);
    }
  }
  return has_builtins;
}

// A pass sees macros only in the debug information of -fdebug-macro, which would be larger than
// the rest of an object and is removed here.
void write_assertion_records(llvm::Module& unit) {
  heddle::compiler::AssertionRecords records;
  bool has_macros = false;
  for (llvm::DICompileUnit* debug_unit : unit.debug_compile_units()) {
    has_macros |= record_macros(debug_unit->getMacros(), records);
    debug_unit->replaceMacros(nullptr);
  }
  // The records of features.h have __BASE_FILE__, which is "<built-in>" below -include. They get
  // the same name as the plugin's. Hexadecimal digits need no escapes.
  const std::string& path = unit.getSourceFileName();
  const std::string name = llvm::toHex(path) + "/" + llvm::toHex(llvm::sys::path::filename(path));
  const std::string name_start = "\"\n.string \"";
  const std::string section_name = ".heddle_assertion_modes";
  std::string assembly = unit.getModuleInlineAsm();
  for (size_t index = 0; (index = assembly.find(section_name, index)) != std::string::npos;) {
    index = assembly.find(name_start, index);
    if (index == std::string::npos) break;
    index += name_start.size();
    const size_t size = assembly.find("\"\n", index) - index;
    if (has_macros || assembly.compare(index, size, "<built-in>") == 0) {
      assembly.replace(index, size, name);
    }
  }
  unit.setModuleInlineAsm(has_macros ? assembly + records.format_assembly(name) : assembly);
}

// Clang omits SanitizeThread for no_sanitize("thread"), and for some functions that it generates.
bool is_unsanitized(const llvm::Function& function) {
  const llvm::DISubprogram* source = function.getSubprogram();
  return source != nullptr && !source->isArtificial() &&
         (!function.hasFnAttribute(llvm::Attribute::SanitizeThread) ||
          function.hasFnAttribute(llvm::Attribute::DisableSanitizerInstrumentation));
}

void add_function_markers(llvm::Function& function) {
  using namespace heddle::instrumentation;
  const std::string markers = encode_marker(kFunction) +
                              (is_unsanitized(function) ? encode_marker(kUnsanitizedFunction) : "");
  function.setPrologueData(
      llvm::ConstantDataArray::getString(function.getContext(), markers, false));
}

struct InstrumentationPass : llvm::PassInfoMixin<InstrumentationPass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& unit, llvm::ModuleAnalysisManager& /*manager*/) {
    write_assertion_records(unit);
    append_source_section(unit);
    heddle::compiler::add_global_red_zones(unit);
    for (llvm::Function& function : unit) {
      if (function.isDeclarationForLinker()) continue;
      add_function_markers(function);
      function.addFnAttr(llvm::Attribute::SanitizeThread);
      heddle::compiler::call_with_lifetime_markers(function,
                                                   heddle::compiler::mark_variable_scopes);
      heddle::compiler::rewrite_accesses(function);
      for (llvm::Instruction& instruction : make_early_inc_range(instructions(function))) {
        heddle::compiler::instrument_instruction(instruction);
      }
    }
    return llvm::PreservedAnalyses::none();
  }
};

// Failures are grouped by their call sites, so equal calls must not be merged.
struct DistinctCallsPass : llvm::PassInfoMixin<DistinctCallsPass> {
  static llvm::PreservedAnalyses run(llvm::Module& unit, llvm::ModuleAnalysisManager& /*manager*/) {
    for (llvm::Function& function : unit) {
      for (llvm::Instruction& instruction : instructions(function)) {
        auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
        if (call == nullptr || call->getIntrinsicID() != llvm::Intrinsic::not_intrinsic) continue;
        call->addFnAttr(llvm::Attribute::NoMerge);
      }
    }
    return llvm::PreservedAnalyses::all();
  }
};

// Runs before any optimization.
struct SourcePass : llvm::PassInfoMixin<SourcePass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& unit, llvm::ModuleAnalysisManager& /*manager*/) {
    heddle::compiler::check_array_indexes(unit);
    for (llvm::Function& function : unit) {
      if (function.isDeclaration()) continue;
      // An unsanitized function is instrumented too, since its accesses are steps. Until then, it
      // lacks SanitizeThread, which keeps the inliner from mixing it with other functions.
      if (is_unsanitized(function)) {
        function.removeFnAttr(llvm::Attribute::SanitizeThread);
      } else {
        function.addFnAttr(llvm::Attribute::SanitizeThread);
      }
      function.removeFnAttr(llvm::Attribute::DisableSanitizerInstrumentation);
      heddle::compiler::announce_sync_builtins(function);
      heddle::compiler::insert_scope_placeholders(function);
    }
    return llvm::PreservedAnalyses::none();
  }
};

llvm::Function& get_function(const llvm::Any& code) {
  return const_cast<llvm::Function&>(*llvm::any_cast<const llvm::Function*>(code));
}

// InstCombine removes the lifetime markers of a scope that has become empty, although a pointer to
// the variable may outlive it. It keeps them in a function with this attribute.
void prepare_for_pass(llvm::StringRef name, const llvm::Any& code) {
  if (name != "SROAPass" && name != "InstCombinePass") return;
  get_function(code).addFnAttr(llvm::Attribute::SanitizeHWAddress);
  get_function(code).getContext().setDiscardValueNames(false);
}

// No extension point follows these passes directly. The analyses that they preserve concern only
// the control flow, which stays as it is.
void correct_pass(llvm::StringRef name, const llvm::Any& code,
                  const llvm::PreservedAnalyses& /*analyses*/) {
  if (name != "SROAPass" && name != "InstCombinePass") return;
  get_function(code).removeFnAttr(llvm::Attribute::SanitizeHWAddress);
  heddle::compiler::guard_speculated_loads(get_function(code));
}

void set_llvm_option(llvm::StringRef name, llvm::StringRef value) {
  llvm::cl::Option* option = llvm::cl::getRegisteredOptions().lookup(name);
  if (option == nullptr) llvm::report_fatal_error("Heddle needs the LLVM option " + name, false);
  option->reset();
  option->addOccurrence(0, name, value);
}

void register_pass(llvm::PassBuilder& builder) {
  // The capture analysis would omit members of shared stack objects (LLVM issue 132739).
  set_llvm_option("capture-tracking-max-uses-to-explore", "0");
  // The read of `++count` must be a step of its own if its races are accepted.
  set_llvm_option("tsan-instrument-read-before-write", "true");
  // An access that is merged from two branches has no source line.
  set_llvm_option("hoist-common-insts", "false");
  set_llvm_option("sink-common-insts", "false");
  // Both promotions would execute conditional loads unconditionally, which gives false races.
  set_llvm_option("disable-licm-promotion", "true");
  builder.getPassInstrumentationCallbacks()->registerShouldRunOptionalPassCallback(
      [](llvm::StringRef name, const llvm::Any& /*code*/) {
        return name != "ArgumentPromotionPass";
      });
  builder.getPassInstrumentationCallbacks()->registerBeforeNonSkippedPassCallback(prepare_for_pass);
  builder.getPassInstrumentationCallbacks()->registerAfterPassCallback(correct_pass);
  builder.registerPipelineStartEPCallback(
      [](llvm::ModulePassManager& manager, llvm::OptimizationLevel /*level*/) {
        manager.addPass(SourcePass());
        manager.addPass(DistinctCallsPass());
      });
  // Clang adds the sanitizer passes at the same extension point, after those of plugins.
  builder.registerOptimizerLastEPCallback(
      [](llvm::ModulePassManager& manager, auto... /*level_and_phase*/) {
        manager.addPass(InstrumentationPass());
      });
}

}  // namespace

llvm::PassPluginLibraryInfo llvmGetPassPluginInfo() {
  return {LLVM_PLUGIN_API_VERSION, "heddle", LLVM_VERSION_STRING, register_pass};
}
