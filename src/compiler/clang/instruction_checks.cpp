#include "compiler/clang/instruction_checks.h"

#include <llvm/Config/llvm-config.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/Module.h>

#include <bit>

#include "compiler/assembly_rewriter.h"
#include "compiler/vector_intrinsics.h"
#include "runtime_api/lane_layout.h"

namespace heddle::compiler {
namespace {

// Inserts calls of the runtime, with the source location of one instruction.
class CheckBuilder : public llvm::IRBuilder<> {
 public:
  explicit CheckBuilder(llvm::Instruction& instruction)
      : IRBuilder(&instruction), function_(*instruction.getFunction()) {}

  uint64_t get_size(llvm::Type* type) const {
    return function_.getParent()->getDataLayout().getTypeStoreSize(type);
  }

  VectorShape get_vector_shape(llvm::Type* type) const {
#if LLVM_VERSION_MAJOR < 20
    if (type->isX86_MMXTy()) return {.lane_count = 8, .lane_size = 1};
#endif
    auto* vector = llvm::dyn_cast<llvm::FixedVectorType>(type);
    if (vector == nullptr) return {};
    return {vector->getNumElements(), static_cast<unsigned>(get_size(vector->getElementType()))};
  }

  // Returns the address of a copy of `value`.
  llvm::Value* store_in_temporary(llvm::Value* value) {
    llvm::IRBuilder<> entry(&function_.getEntryBlock().front());
    llvm::Value* temporary = entry.CreateAlloca(value->getType());
    CreateStore(value, temporary);
    return temporary;
  }

  // Calls `name` with `pointers` and then `number`.
  void call_check(const char* name, llvm::ArrayRef<llvm::Value*> pointers, uint64_t number) {
    if (pointers.front()->getType()->getPointerAddressSpace() != 0) return;
    std::vector<llvm::Value*> arguments;
    for (llvm::Value* pointer : pointers) {
      arguments.push_back(CreatePointerCast(pointer, getInt8Ty()->getPointerTo()));
    }
    arguments.push_back(getInt64(number));
    std::vector<llvm::Type*> types(pointers.size(), getInt8Ty()->getPointerTo());
    types.push_back(getInt64Ty());
    auto* type = llvm::FunctionType::get(getVoidTy(), types, false);
    CreateCall(function_.getParent()->getOrInsertFunction(name, type), arguments)
        ->setDoesNotThrow();
  }

  void check_range(bool is_write, llvm::Value* pointer, llvm::Type* type) {
    call_check(is_write ? "__tsan_write_range" : "__tsan_read_range", {pointer}, get_size(type));
  }

 private:
  llvm::Function& function_;
};

void instrument_plain_access(llvm::Instruction& access) {
  CheckBuilder builder(access);
  llvm::Type* type = llvm::getLoadStoreType(&access);
  const uint64_t size = builder.get_size(type);
  if (size <= 16 && std::has_single_bit(size)) return;
  builder.check_range(llvm::isa<llvm::StoreInst>(access), llvm::getLoadStorePointerOperand(&access),
                      type);
}

void instrument_intrinsic(llvm::CallBase& call) {
  const std::string_view name = call.getCalledFunction()->getName();
  for (const FixedAccess& access : list_fixed_accesses(name)) {
    CheckBuilder builder(call);
    llvm::Value* address = builder.CreateConstGEP1_64(
        builder.getInt8Ty(), call.getArgOperand(access.pointer), access.offset);
    builder.check_range(access.is_write, address,
                        llvm::ArrayType::get(builder.getInt8Ty(), access.size));
  }
  const IntrinsicSignature* signature = find_intrinsic_signature(name);
  if (signature == nullptr || !(name.starts_with("llvm.x86.") || name.starts_with("llvm.masked.")))
    return;
  llvm::Value* pointer = call.getArgOperand(signature->pointer);
  if (!pointer->getType()->isPtrOrPtrVectorTy()) return;
  CheckBuilder builder(call);
  llvm::Type* data_type =
      signature->is_write ? call.getArgOperand(signature->data)->getType() : call.getType();
  if (signature->mask == IntrinsicSignature::kAbsent) {
    return builder.check_range(signature->is_write, pointer, data_type);
  }

  // From LLVM 22, no alignment argument precedes the mask of these intrinsics.
  const bool lacks_alignment = LLVM_VERSION_MAJOR >= 22 && name.starts_with("llvm.masked.") &&
                               signature->mask == signature->pointer + 2;
  llvm::Value* mask = call.getArgOperand(signature->mask - (lacks_alignment ? 1 : 0));
  if (mask->getType()->getScalarSizeInBits() == 1) {
    mask = builder.CreateSExt(mask, mask->getType()->getWithNewBitWidth(8));
  }
  MaskedAccess access{name, signature->is_write, builder.get_vector_shape(data_type),
                      builder.get_vector_shape(mask->getType())};
  llvm::Value* null = llvm::ConstantPointerNull::get(builder.getInt8Ty()->getPointerTo());
  llvm::Value* indexes = nullptr;
  if (pointer->getType()->isVectorTy()) {
    indexes = std::exchange(pointer, null);
  } else if (signature->indexes != IntrinsicSignature::kAbsent) {
    indexes = call.getArgOperand(signature->indexes);
    access.scale =
        llvm::cast<llvm::ConstantInt>(call.getArgOperand(signature->scale))->getZExtValue();
  }
  if (indexes != nullptr) access.indexes = builder.get_vector_shape(indexes->getType());
  builder.call_check(instrumentation::kCheckLanesFunction,
                     {pointer, builder.store_in_temporary(mask),
                      indexes != nullptr ? builder.store_in_temporary(indexes) : null},
                     encode_lane_layout(access));
}

// Clang passes the address of an indirect operand. It loads and stores the others itself.
void instrument_indirect_operands(llvm::CallBase& call, const llvm::InlineAsm& assembly,
                                  const AssemblyStatement& statement) {
  const llvm::InlineAsm::ConstraintInfoVector constraints = assembly.ParseConstraints();
  unsigned next_argument_index = 0;
  for (size_t index = 0; index < constraints.size(); ++index) {
    if (!constraints[index].hasArg()) continue;
    const unsigned argument_index = next_argument_index++;
    if (!constraints[index].isIndirect || !needs_operand_check(statement, index)) continue;
    const bool is_output = constraints[index].Type == llvm::InlineAsm::isOutput;
    CheckBuilder builder(call);
    if (is_output && !call.isTerminator()) {
      builder.SetInsertPoint(call.getParent(), std::next(call.getIterator()));
    }
    builder.check_range(is_output, call.getArgOperand(argument_index),
                        call.getAttributes().getParamElementType(argument_index));
  }
}

void instrument_assembly(llvm::CallBase& call, const llvm::InlineAsm& assembly) {
  const llvm::StringRef features =
      call.getFunction()->getFnAttribute("target-features").getValueAsString();
  llvm::SmallVector<llvm::StringRef> constraints;
  llvm::StringRef(assembly.getConstraintString()).split(constraints, ',');
  const bool is_intel = assembly.getDialect() == llvm::InlineAsm::AD_Intel;
  const AssemblyStatement statement{.text = assembly.getAsmString(),
                                    .syntax = {TemplateSyntax::kLlvm, is_intel},
                                    .constraints = {constraints.begin(), constraints.end()},
                                    .is_volatile = assembly.hasSideEffects(),
                                    .may_use_avx512 = features.contains("+avx512f")};
  instrument_indirect_operands(call, assembly, statement);
  if (const auto text = rewrite_assembly_template(statement)) {
    call.setCalledOperand(llvm::InlineAsm::get(assembly.getFunctionType(), *text,
                                               assembly.getConstraintString(),
                                               assembly.hasSideEffects(), assembly.isAlignStack(),
                                               assembly.getDialect(), assembly.canThrow()));
  }
}

}  // namespace

void instrument_instruction(llvm::Instruction& instruction) {
  if (llvm::isa<llvm::LoadInst, llvm::StoreInst>(instruction)) instrument_plain_access(instruction);
  auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
  if (call == nullptr) return;
  if (auto* assembly = llvm::dyn_cast<llvm::InlineAsm>(call->getCalledOperand())) {
    instrument_assembly(*call, *assembly);
  }
  if (call->getIntrinsicID() != llvm::Intrinsic::not_intrinsic) instrument_intrinsic(*call);
  for (unsigned index = 0; index < call->arg_size(); ++index) {
    if (!call->isByValArgument(index)) continue;
    CheckBuilder(*call).check_range(false, call->getArgOperand(index),
                                    call->getParamByValType(index));
  }
}

}  // namespace heddle::compiler
