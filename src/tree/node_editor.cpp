#include "tree/node_editor.h"

#include "tree/placement.h"

namespace wharf::tree {

int16_t streak_after(const NodeHeader& header, uint32_t index) {
  constexpr int streak_max = 1000;
  int streak = 0;
  if (index == header.last_insert + 1U) streak = std::max<int>(header.streak, 0) + 1;
  if (index == header.last_insert) streak = std::min<int>(header.streak, 0) - 1;
  return static_cast<int16_t>(std::clamp(streak, -streak_max, streak_max));
}

NodeEditor::NodeEditor(PageEditor& pages, Node& node, char* body)
    : Node(pages, node.id(), body), editor_(&pages), holder_(&node), bytes_(body) {
  // The holder's indices are used below, so the two views must agree.
  if (count_ != node.count() || level_ != node.level()) damaged("it is in use twice");
  holder_->follow(*this);
}

// A copy whose fields had just been set would stall the processor on its way back. A body is aligned.
NodeHeader& NodeEditor::own_header() {
  return *std::launder(reinterpret_cast<NodeHeader*>(bytes_));
}

void NodeEditor::set_count(uint32_t count) {
  own_header().count = count_ = count;
  holder_->follow(*this);
}

bool NodeEditor::try_insert(uint32_t index, std::string_view key, const Payload& payload) {
  if (index > count_) damaged("it is in use twice");
  if (!has_prefix(key, prefix())) return false;
  const std::string_view suffix = key.substr(prefix_bytes_);
  const std::string_view rest = suffix.substr(suffix.size() - rest_bytes(suffix.size()));
  const uint32_t cell_bytes = rest.size() + payload.size();

  NodeHeader& changed = own_header();
  const uint32_t pointers_end = pointer_offset(count_ + 1);
  if (pointers_end > changed.cells_start) return false;
  if (cell_bytes > std::max<uint32_t>(changed.hole_bytes, changed.cells_start - pointers_end)) {
    if (cell_bytes > changed.dead_bytes) return false;
    const Extent hole = largest_hole(*this, body_bytes_, editor_->scratch());
    if (cell_bytes > hole.bytes) return false;
    changed.hole_offset = hole.offset;
    changed.hole_bytes = hole.bytes;
  }
  const bool in_hole = cell_bytes <= changed.hole_bytes;
  uint16_t offset = 0;
  if (in_hole) {
    if (changed.hole_offset < changed.cells_start || changed.hole_bytes > changed.dead_bytes ||
        changed.hole_offset + changed.hole_bytes > body_bytes_) {
      damaged("its free space is recorded wrongly");
    }
    changed.hole_bytes -= cell_bytes;
    changed.dead_bytes -= cell_bytes;
    offset = changed.hole_offset + changed.hole_bytes;
  } else {
    offset = changed.cells_start -= cell_bytes;
  }

  payload.copy_to(copy_bytes(bytes_ + offset, rest));
  char* pointer = bytes_ + pointer_offset(index);
  if (index < count_)
    std::memmove(pointer + sizeof(CellPointer), pointer, (count_ - index) * sizeof(CellPointer));
  store(pointer, CellPointer{offset, static_cast<uint16_t>(suffix.size()), head_of(suffix)});
  changed.streak = streak_after(changed, index);
  changed.last_insert = index;
  set_count(count_ + 1);
  return true;
}

inline void NodeEditor::release_cell(NodeHeader& changed, uint32_t index) const {
  const CellPointer released = pointer(index);
  const uint16_t bytes = rest_bytes(released.suffix_bytes) + payload(index).size();
  if (released.offset == changed.cells_start) {
    changed.cells_start += bytes;
    return;
  }
  changed.dead_bytes += bytes;
  if (changed.hole_bytes != 0 && released.offset == changed.hole_offset + changed.hole_bytes) {
    changed.hole_bytes += bytes;
  } else if (released.offset + bytes == changed.hole_offset) {
    changed.hole_offset = released.offset;
    changed.hole_bytes += bytes;
  } else if (bytes >= changed.hole_bytes) {
    changed.hole_offset = released.offset;
    changed.hole_bytes = bytes;
  }
}

void NodeEditor::remove(uint32_t begin, uint32_t end) {
  if (begin > end || end > count_) damaged("it is in use twice");
  NodeHeader& changed = own_header();
  for (uint32_t index = end; index > begin; --index) release_cell(changed, index - 1);
  std::memmove(bytes_ + pointer_offset(begin), bytes_ + pointer_offset(end),
               (count_ - end) * sizeof(CellPointer));
  if (changed.last_insert >= end) changed.last_insert -= end - begin;
  set_count(count_ - (end - begin));
}

void NodeEditor::overwrite(uint32_t index, const Payload& replacement) {
  const std::string_view stored = payload(index);
  if (stored.size() != replacement.size()) damaged("it is in use twice");
  replacement.copy_to(bytes_ + (stored.data() - body_));
}

void NodeEditor::set_child(uint32_t index, PageId child) {
  if (index == 0) return store(bytes_ + offsetof(NodeHeader, first_child), child);
  overwrite(index - 1, Payload(child));
}

void NodeEditor::remove_child(uint32_t index) {
  if (index == 0) set_child(index++, child(1));
  remove(index - 1, index);
}

void NodeEditor::touch() {
  if (is_leaf()) ++own_header().first_child;
}

void NodeEditor::note_insert(uint32_t index, int16_t streak) {
  own_header().last_insert = index;
  own_header().streak = streak;
}

void NodeEditor::set_root_flag(PageEditor& pages, Node& root, uint8_t flag) {
  if ((root.header().root_flags & flag) != 0) return;
  char& flags = NodeEditor(pages, root).bytes_[offsetof(NodeHeader, root_flags)];
  flags = static_cast<char>(flags | flag);
}

void NodeEditor::retire() {
  store(bytes_ + offsetof(NodeHeader, kind), PageKind::retired);
}

}  // namespace wharf::tree
