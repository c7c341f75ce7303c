#include "compiler/clang/lexical_scopes.h"

#include <llvm/Analysis/ValueTracking.h>
#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/Config/llvm-config.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

#include "compiler/clang/scope_marks.h"

namespace heddle::compiler {
namespace {

constexpr const char* kStartPlaceholder = "heddle.scope_start";
constexpr const char* kEndPlaceholder = "heddle.scope_end";

// Returns null for the scope of a function.
const llvm::DIScope* get_parent_scope(const llvm::DIScope* scope) {
  return llvm::isa<llvm::DILexicalBlockBase>(scope) ? scope->getScope() : nullptr;
}

// Returns null for an instruction without a source location.
const llvm::DIScope* get_instruction_scope(const llvm::Value* instruction) {
  const llvm::DILocation* location = llvm::cast<llvm::Instruction>(instruction)->getDebugLoc();
  return location != nullptr ? location->getScope()->getNonLexicalBlockFileScope() : nullptr;
}

bool is_nested_scope(const llvm::DIScope* inner, const llvm::DIScope* outer) {
  while (inner != nullptr && inner != outer) inner = get_parent_scope(inner);
  return inner != nullptr;
}

const llvm::DIScope* find_declared_scope(const llvm::AllocaInst& variable) {
  auto* address = llvm::LocalAsMetadata::getIfExists(const_cast<llvm::AllocaInst*>(&variable));
  if (address == nullptr) return nullptr;
#if LLVM_VERSION_MAJOR >= 19
  const auto records = address->getAllDbgVariableRecordUsers();
  const auto* declaration = records.empty() ? nullptr : records.front();
#else
  const auto* operand = llvm::MetadataAsValue::getIfExists(variable.getContext(), address);
  if (operand == nullptr || operand->user_empty()) return nullptr;
  const auto* declaration = llvm::dyn_cast<llvm::DbgVariableIntrinsic>(operand->user_back());
#endif
  if (declaration == nullptr) return nullptr;
  return declaration->getVariable()->getScope()->getNonLexicalBlockFileScope();
}

// In C++, a compound literal is a temporary. In C89, a statement such as `if` is no block.
bool has_block_scoped_literals(const llvm::Function& function) {
#if LLVM_VERSION_MAJOR >= 22
  const unsigned language =
      function.getSubprogram()->getUnit()->getSourceLanguage().getUnversionedName();
#else
  const unsigned language = function.getSubprogram()->getUnit()->getSourceLanguage();
#endif
  return language == llvm::dwarf::DW_LANG_C99 || language == llvm::dwarf::DW_LANG_C11;
}

// An unnamed object lives at most in the innermost block that contains all its mentions. A named
// one has mentions outside its block if it shares the slot of the return value.
const llvm::DIScope* find_variable_scope(const llvm::AllocaInst& variable) {
  const bool is_named = variable.isUsedByMetadata();
  if (!is_named && !has_block_scoped_literals(*variable.getFunction())) return nullptr;
  const llvm::DIScope* scope =
      is_named ? find_declared_scope(variable) : get_instruction_scope(variable.user_back());
  for (const llvm::User* user : variable.users()) {
    while (scope != nullptr && !is_nested_scope(get_instruction_scope(user), scope)) {
      scope = get_parent_scope(scope);
    }
  }
  return scope;
}

// With typed pointers, the operand of a marker is a cast of `address`.
const llvm::Value* find_lifetime_start(const llvm::Value& address) {
  for (const llvm::User* user : address.users()) {
    const auto* call = llvm::dyn_cast<llvm::IntrinsicInst>(user);
    if (call != nullptr && call->getIntrinsicID() == llvm::Intrinsic::lifetime_start) return call;
    if (!llvm::isa<llvm::BitCastInst>(user)) continue;
    if (const llvm::Value* marker = find_lifetime_start(*user)) return marker;
  }
  return nullptr;
}

bool may_point_into_scope(const llvm::Value* pointer, const llvm::DIScope* scope) {
  llvm::SmallVector<const llvm::Value*> objects;
  llvm::getUnderlyingObjects(pointer, objects);
  return llvm::any_of(objects, [&](const llvm::Value* object) {
    const auto* variable = llvm::dyn_cast<llvm::AllocaInst>(object);
    if (variable == nullptr) return false;
    const llvm::Value* marker = find_lifetime_start(*variable);
    if (marker != nullptr) return is_nested_scope(get_instruction_scope(marker), scope);
    // For find_variable_scope, the call of a destructor is a mention in the parent block.
    const bool is_named = variable->isUsedByMetadata();
    return is_nested_scope(
        is_named ? find_declared_scope(*variable) : find_variable_scope(*variable), scope);
  });
}

// The destructors and cleanup functions of a block have the source location of its parent, but may
// use all its variables. Their operands identify them.
bool is_access_after_scope(const llvm::Instruction& instruction, const llvm::DIScope* scope) {
  const llvm::DIScope* current_scope = get_instruction_scope(&instruction);
  return current_scope != nullptr && !is_nested_scope(current_scope, scope) &&
         may_access_memory(instruction) &&
         (!llvm::isa<llvm::IntrinsicInst>(instruction) ||
          llvm::isa<llvm::MemIntrinsic>(instruction)) &&
         llvm::none_of(instruction.operands(), [&](const llvm::Value* operand) {
           return may_point_into_scope(operand, scope);
         });
}

void insert_placeholder(const char* name, llvm::AllocaInst& variable, llvm::Instruction& next) {
  llvm::IRBuilder<> builder(&next);
  llvm::Value* address = builder.CreatePointerCast(&variable, builder.getInt8Ty()->getPointerTo());
  const llvm::FunctionCallee callee =
      next.getModule()->getOrInsertFunction(name, builder.getVoidTy(), address->getType());
  builder.CreateCall(callee, address)->setDoesNotThrow();
}

// Each valid pointer to `variable` derives from a mention since the last entry into `scope`.
void delimit_scope(llvm::AllocaInst& variable, const llvm::DIScope* scope) {
  std::vector<llvm::Instruction*> starts;
  for (llvm::User* user : variable.users()) {
    auto* mention = llvm::cast<llvm::Instruction>(user);
    starts.push_back(llvm::isa<llvm::PHINode>(mention)
                         ? &*mention->getParent()->getFirstInsertionPt()
                         : mention);
  }
  std::vector<llvm::Instruction*> ends;
  llvm::DenseSet<llvm::Instruction*> visited;
  for (std::vector<llvm::Instruction*> pending = starts; !pending.empty();) {
    llvm::Instruction* instruction = pending.back();
    pending.pop_back();
    if (!visited.insert(instruction).second) continue;
    if (is_access_after_scope(*instruction, scope)) {
      ends.push_back(instruction);
    } else if (!instruction->isTerminator()) {
      pending.push_back(instruction->getNextNode());
    } else {
      for (llvm::BasicBlock* block : successors(instruction)) pending.push_back(&block->front());
    }
  }
  if (ends.empty()) return;
  for (llvm::Instruction* next : starts) insert_placeholder(kStartPlaceholder, variable, *next);
  for (llvm::Instruction* next : ends) insert_placeholder(kEndPlaceholder, variable, *next);
}

}  // namespace

void insert_scope_placeholders(llvm::Function& function) {
  if (function.getSubprogram() == nullptr) return;
  for (llvm::Instruction& instruction : function.getEntryBlock()) {
    auto* variable = llvm::dyn_cast<llvm::AllocaInst>(&instruction);
    // Only the result of the function alloca has a source location. It lives until the return.
    if (variable == nullptr || variable->getDebugLoc() ||
        find_lifetime_start(*variable) != nullptr || !may_escape(variable)) {
      continue;
    }
    const llvm::DIScope* scope = find_variable_scope(*variable);
    if (llvm::isa_and_nonnull<llvm::DILexicalBlock>(scope)) delimit_scope(*variable, scope);
  }
}

void call_with_lifetime_markers(llvm::Function& function,
                                llvm::function_ref<void(llvm::Function&)> callback) {
  std::vector<llvm::WeakVH> markers;
  for (llvm::Instruction& instruction : make_early_inc_range(instructions(function))) {
    auto* call = llvm::dyn_cast<llvm::CallInst>(&instruction);
    const llvm::StringRef name = call != nullptr ? call->getCalledOperand()->getName() : "";
    if (name != kStartPlaceholder && name != kEndPlaceholder) continue;
    // The variable may have moved to the frame of a coroutine.
    if (auto* variable =
            llvm::dyn_cast<llvm::AllocaInst>(instruction.getOperand(0)->stripPointerCasts())) {
      llvm::IRBuilder<> builder(&instruction);
      markers.emplace_back(name == kStartPlaceholder ? builder.CreateLifetimeStart(variable)
                                                     : builder.CreateLifetimeEnd(variable));
    }
    instruction.eraseFromParent();
  }
  callback(function);
  for (llvm::Value* marker : markers) {
    if (marker != nullptr) llvm::cast<llvm::Instruction>(marker)->eraseFromParent();
  }
}

}  // namespace heddle::compiler
