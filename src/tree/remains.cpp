#include "tree/remains.h"

#include <vector>

namespace wharf::tree {
namespace {

std::vector<char> without_remains(const Node& node) {
  std::vector<char> body(sizeof(NodeHeader) + node.capacity());
  copy_without_remains(node, body);
  return body;
}

}  // namespace

void copy_without_remains(const Node& node, MutableBytes body) {
  std::memset(body.data(), 0, body.size());
  NodeHeader header = node.header();
  if (node.count() == 0) header.prefix_bytes = 0;  // it is the start of keys that are all gone
  std::memcpy(body.data(), node.body(),
              sizeof header + header.prefix_bytes + node.count() * sizeof(CellPointer));
  store(body.data(), header);
  for (uint32_t index = 0; index < node.count(); ++index) {
    const uint32_t offset = node.pointer(index).offset;
    const std::string_view payload = node.payload(index);  // with which the cell ends
    std::copy(node.body() + offset, payload.data() + payload.size(), body.data() + offset);
  }
}

bool has_remains(const Node& node) {
  const std::vector<char> body = without_remains(node);
  return std::memcmp(body.data(), node.body(), body.size()) != 0;
}

void clear_remains(PageEditor& pages, const Node& node) {
  if (!has_remains(node)) return;
  const std::vector<char> body = without_remains(node);
  std::memcpy(pages.edit(node.id()), body.data(), body.size());
}

}  // namespace wharf::tree
