// The accesses that libstdc++.so makes for std::map, std::set, std::list, std::hash and streams.
//
// cmake/HeddleFlags.cmake links each call of a container function to its wrapper here, which calls
// the runtime's own copy of the function. Replacing the symbols would affect the host's containers.

#include <list>
#include <map>

#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/processes/start_image.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/libstdcxx/stream_checks.h"

#define HEDDLE_LINKER_WRAPPER(symbol, Result, name, ...)        \
  HEDDLE_EXPORT Result name(__VA_ARGS__) asm("__wrap_" symbol); \
  Result name(__VA_ARGS__)

namespace heddle::runtime {
namespace {

using TreeNode = std::_Rb_tree_node_base;
using ListNode = std::__detail::_List_node_base;

}  // namespace

void check_stream_operation(void* stream) {
  if (std::ranges::count(guest_configuration.standard_streams, to_address(stream)) != 0) return;
  if (const LoadedExecutable* child = find_child_executable();
      child != nullptr && std::ranges::count(child->copied_streams, to_address(stream)) != 0)
    return;
  // In the Itanium ABI, the offset of the virtual base std::basic_ios precedes the virtual table.
  const ptrdiff_t base_offset = (*static_cast<ptrdiff_t**>(stream))[-3];
  constexpr ptrdiff_t kWidthOffset = 16;  // In std::ios_base. libc++ has the precision there.
  heddle_check_write(static_cast<char*>(stream) + base_offset + kWidthOffset, sizeof(ptrdiff_t));
}

HEDDLE_LINKER_WRAPPER("_ZSt18_Rb_tree_incrementPSt18_Rb_tree_node_base", TreeNode*, increment_node,
                      TreeNode* node) {
  return check_array_read(std::_Rb_tree_increment(check_array_read(node)));
}

HEDDLE_LINKER_WRAPPER("_ZSt18_Rb_tree_incrementPKSt18_Rb_tree_node_base", TreeNode*,
                      increment_const_node, TreeNode* node) {
  return increment_node(node);
}

HEDDLE_LINKER_WRAPPER("_ZSt18_Rb_tree_decrementPSt18_Rb_tree_node_base", TreeNode*, decrement_node,
                      TreeNode* node) {
  return check_array_read(std::_Rb_tree_decrement(check_array_read(node)));
}

HEDDLE_LINKER_WRAPPER("_ZSt18_Rb_tree_decrementPKSt18_Rb_tree_node_base", TreeNode*,
                      decrement_const_node, TreeNode* node) {
  return decrement_node(node);
}

// Rebalancing may change the links of any node up to the header, at which every lookup starts.
HEDDLE_LINKER_WRAPPER("_ZSt29_Rb_tree_insert_and_rebalancebPSt18_Rb_tree_node_baseS0_RS_", void,
                      insert_node, bool is_left, TreeNode* node, TreeNode* parent,
                      TreeNode* header) {
  std::_Rb_tree_insert_and_rebalance(is_left, check_array_write(node), check_array_write(parent),
                                     *check_array_write(header));
}

HEDDLE_LINKER_WRAPPER("_ZSt28_Rb_tree_rebalance_for_erasePSt18_Rb_tree_node_baseRS_", TreeNode*,
                      erase_node, TreeNode* node, TreeNode* header) {
  check_array_write(check_array_write(node)->_M_parent);
  return std::_Rb_tree_rebalance_for_erase(node, *check_array_write(header));
}

HEDDLE_LINKER_WRAPPER("_ZNSt8__detail15_List_node_base7_M_hookEPS0_", void, link_node,
                      ListNode* node, ListNode* next) {
  check_array_write(&(*check_array_write(&next->_M_prev))->_M_next);
  check_array_write(node)->_M_hook(next);
}

HEDDLE_LINKER_WRAPPER("_ZNSt8__detail15_List_node_base9_M_unhookEv", void, unlink_node,
                      ListNode* node) {
  check_array_read(node);
  check_array_write(&node->_M_prev->_M_next);
  check_array_write(&node->_M_next->_M_prev);
  node->_M_unhook();
}

HEDDLE_LINKER_WRAPPER("_ZNSt8__detail15_List_node_base11_M_transferEPS0_S1_", void, transfer_nodes,
                      ListNode* next, ListNode* begin, ListNode* end) {
  if (next == end) return;
  for (ListNode* node : {next, begin, end}) {
    check_array_write(&(*check_array_write(&node->_M_prev))->_M_next);
  }
  next->_M_transfer(begin, end);
}

HEDDLE_LINKER_WRAPPER("_ZNSt8__detail15_List_node_base10_M_reverseEv", void, reverse_list,
                      ListNode* header) {
  for (ListNode* node = header->_M_next; node != header;) node = check_array_write(node)->_M_next;
  check_array_write(header)->_M_reverse();
}

HEDDLE_LINKER_WRAPPER("_ZNSt8__detail15_List_node_base4swapERS0_S1_", void, swap_lists,
                      ListNode* left, ListNode* right) {
  ListNode::swap(*check_array_write(left), *check_array_write(right));
}

HEDDLE_LINKER_WRAPPER("_ZSt11_Hash_bytesPKvmm", size_t, hash_guest_bytes, const char* data,
                      size_t size, size_t seed) {
  return std::_Hash_bytes(check_array_read(data, size), size, seed);
}

HEDDLE_EXPORT void construct_output_sentry(void* sentry,
                                           void* stream) asm(HEDDLE_OUTPUT_SENTRY_SYMBOL);
void construct_output_sentry(void* sentry, void* stream) {
  check_stream_operation(stream);
  guest_configuration.libc.construct_output_sentry(sentry, stream);
}

HEDDLE_EXPORT void construct_input_sentry(void* sentry, void* stream,
                                          bool keeps_spaces) asm(HEDDLE_INPUT_SENTRY_SYMBOL);
void construct_input_sentry(void* sentry, void* stream, bool keeps_spaces) {
  check_stream_operation(stream);
  guest_configuration.libc.construct_input_sentry(sentry, stream, keeps_spaces);
}

// A recovery run gets the output in the buffer of stdout, so std::cout must have no buffer of its
// own. The standard only permits one.
HEDDLE_EXPORT bool sync_with_stdio(bool is_synchronized) asm(HEDDLE_SYNC_WITH_STDIO_SYMBOL);
bool sync_with_stdio(bool is_synchronized) {
  return guest_configuration.libc.sync_with_stdio(is_synchronized || has_crash_faults());
}

}  // namespace heddle::runtime
