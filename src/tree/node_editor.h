// Changes to one node that leave its other cells where they are.
#pragma once

#include "tree/path.h"

namespace wharf::tree {

// The streak that an insert at `index` would leave in a node with this header.
int16_t streak_after(const NodeHeader& header, uint32_t index);

// Edits a held node, and keeps the holder's view of it up to date.
class NodeEditor : public Node {
 public:
  NodeEditor(PageEditor& pages, Node& node) : NodeEditor(pages, node, pages.edit(node.id())) {}

  // False, with nothing changed, if the key lacks the prefix or no stretch of free bytes is long enough.
  bool try_insert(uint32_t index, std::string_view key, const Payload& payload);
  void remove(uint32_t begin, uint32_t end);
  void overwrite(uint32_t index, const Payload& payload);  // of the same size
  void set_child(uint32_t index, PageId child);
  void remove_child(uint32_t index);

  // Changes a leaf's bytes and nothing else, so that whoever read it before looks again.
  void touch();
  void note_insert(uint32_t index, int16_t streak);
  // Leaves the page unedited if it has the flag already.
  static void set_root_flag(PageEditor& pages, Node& root, uint8_t flag);
  // Marks a leaf that is about to be freed.
  void retire();

 private:
  NodeEditor(PageEditor& pages, Node& node, char* body);
  NodeHeader& own_header();
  void set_count(uint32_t count);
  void release_cell(NodeHeader& changed, uint32_t index) const;

  PageEditor* editor_;
  Node* holder_;
  char* bytes_;
};

}  // namespace wharf::tree
