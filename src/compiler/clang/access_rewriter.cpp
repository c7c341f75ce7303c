#include "compiler/clang/access_rewriter.h"

#include <llvm/Config/llvm-config.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#if LLVM_VERSION_MAJOR >= 15
#include <llvm/Transforms/Utils/LowerAtomic.h>
#endif

namespace heddle::compiler {
namespace {

using Update = llvm::AtomicRMWInst;

llvm::LoadInst* create_atomic_load(llvm::IRBuilder<>& builder, llvm::Type* type,
                                   llvm::Value* pointer, llvm::Align alignment,
                                   llvm::AtomicOrdering ordering) {
  llvm::LoadInst* load = builder.CreateAlignedLoad(type, pointer, alignment);
  load->setAtomic(ordering);
  return load;
}

// For an operation that the macros of heddle_builtins.h do not cover: one on an _Atomic type in
// C++, or in a file of the option -include.
void add_spurious_failure(llvm::AtomicCmpXchgInst& exchange) {
  llvm::Module& module = *exchange.getModule();
  llvm::IRBuilder<> builder(&exchange);
  builder.CreateCall(
      module.getOrInsertFunction("__heddle_begin_weak_exchange", builder.getVoidTy()));
  auto* strong_exchange = llvm::cast<llvm::AtomicCmpXchgInst>(builder.Insert(exchange.clone()));
  strong_exchange->setWeak(false);
  llvm::Value* is_performed = builder.CreateIsNull(builder.CreateCall(
      module.getOrInsertFunction("__heddle_end_weak_exchange", builder.getInt32Ty())));
  llvm::Value* has_succeeded =
      builder.CreateAnd(builder.CreateExtractValue(strong_exchange, 1), is_performed);
  exchange.replaceAllUsesWith(builder.CreateInsertValue(strong_exchange, has_succeeded, 1));
  exchange.eraseFromParent();
}

// The sanitizer interface has functions only for these operations.
bool needs_exchange_loop(const Update& update) {
  static constexpr Update::BinOp kOperations[] = {
      Update::Xchg, Update::Add, Update::Sub, Update::And, Update::Nand, Update::Or, Update::Xor};
  return !llvm::is_contained(kOperations, update.getOperation());
}

llvm::Value* create_updated_value(llvm::IRBuilder<>& builder, Update& update, llvm::Value* value) {
  llvm::Value* operand = update.getValOperand();
  const Update::BinOp operation = update.getOperation();
#if LLVM_VERSION_MAJOR >= 15
  return llvm::buildAtomicRMWValue(operation, builder, value, operand);
#else
  if (operation == Update::FAdd) return builder.CreateFAdd(value, operand);
  if (operation == Update::FSub) return builder.CreateFSub(value, operand);
  llvm::Value* is_greater = operation == Update::Max || operation == Update::Min
                                ? builder.CreateICmpSGT(value, operand)
                                : builder.CreateICmpUGT(value, operand);
  return operation == Update::Max || operation == Update::UMax
             ? builder.CreateSelect(is_greater, value, operand)
             : builder.CreateSelect(is_greater, operand, value);
#endif
}

void expand_to_exchange_loop(Update& update) {
  llvm::IRBuilder<> builder(&update);
  llvm::Type* word_type = builder.getIntNTy(update.getType()->getPrimitiveSizeInBits());
  llvm::Value* pointer = builder.CreatePointerCast(
      update.getPointerOperand(), word_type->getPointerTo(update.getPointerAddressSpace()));
  llvm::LoadInst* initial_word = create_atomic_load(builder, word_type, pointer, update.getAlign(),
                                                    llvm::AtomicOrdering::Monotonic);
  llvm::BasicBlock* loop_block = update.getParent()->splitBasicBlock(&update);
  llvm::BasicBlock* exit_block = loop_block->splitBasicBlock(&update);
  loop_block->getTerminator()->eraseFromParent();

  builder.SetInsertPoint(loop_block);
  llvm::PHINode* expected = builder.CreatePHI(word_type, 2);
  llvm::Value* old_value = builder.CreateBitCast(expected, update.getType());
  llvm::Value* desired =
      builder.CreateBitCast(create_updated_value(builder, update, old_value), word_type);
  llvm::Value* result =
      builder.CreateAtomicCmpXchg(pointer, expected, desired, update.getAlign(),
                                  update.getOrdering(), llvm::AtomicOrdering::Monotonic);
  expected->addIncoming(initial_word, initial_word->getParent());
  expected->addIncoming(builder.CreateExtractValue(result, 0), loop_block);
  builder.CreateCondBr(builder.CreateExtractValue(result, 1), exit_block, loop_block);
  update.replaceAllUsesWith(old_value);
  update.eraseFromParent();
}

bool is_mfence_intrinsic(const llvm::Instruction& instruction) {
  const auto* call = llvm::dyn_cast<llvm::CallInst>(&instruction);
  return call != nullptr && call->getCalledOperand()->getName() == "llvm.x86.sse2.mfence";
}

}  // namespace

void announce_sync_builtins(llvm::Function& function) {
  llvm::Instruction* last_operation = nullptr;
  for (llvm::Instruction& instruction : make_early_inc_range(instructions(function))) {
    if (instruction.isAtomic()) last_operation = &instruction;
    auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr || !call->getCalledOperand()->getName().contains("__heddle_end_sync_")) {
      continue;
    }
    if (last_operation != nullptr) {
      llvm::IRBuilder<> builder(std::exchange(last_operation, nullptr));
      builder
          .CreateCall(function.getParent()->getOrInsertFunction("__heddle_announce_sync_builtin",
                                                                builder.getVoidTy()))
          ->setDoesNotThrow();
    }
    if (call->arg_empty()) call->eraseFromParent();
  }
}

void rewrite_accesses(llvm::Function& function) {
  // The rewrites split basic blocks, which invalidates an instruction iterator.
  std::vector<llvm::Instruction*> candidates;
  for (llvm::Instruction& instruction : instructions(function)) {
    if (is_mfence_intrinsic(instruction)) {
      candidates.push_back(llvm::IRBuilder<>(&instruction)
                               .CreateFence(llvm::AtomicOrdering::SequentiallyConsistent));
    } else if (instruction.isAtomic()) {
      candidates.push_back(&instruction);
    }
  }
  for (llvm::Instruction* instruction : candidates) {
    auto* exchange = llvm::dyn_cast<llvm::AtomicCmpXchgInst>(instruction);
    if (exchange != nullptr && exchange->isWeak()) add_spurious_failure(*exchange);
    auto* update = llvm::dyn_cast<Update>(instruction);
    if (update != nullptr && needs_exchange_loop(*update)) expand_to_exchange_loop(*update);
  }
}

}  // namespace heddle::compiler
