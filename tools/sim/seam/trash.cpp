// The simulator's definitions of platform/trash.h. A trash is a number, which is dead once its name has gone.
#include "platform/trash.h"

#include "world.h"

namespace wharf::platform {
namespace {

sim::World& enter(const char* call, const std::string& path) {
  sim::World& world = sim::World::current();
  world.step(sim::Step::call);
  world.trace("    ", call, " ", path);
  return world;
}

void maybe_fail(sim::World& world, const std::string& path) {
  if (!world.injector.take_call_failure(false)) return;
  world.injector.note_io_error();
  fail(Errc::io, path, "simulated failure of the trash");
}

}  // namespace

struct Trash::State {
  uint64_t number;
};

Trash::Trash(std::string path) : path_(std::move(path)) {
  sim::World& world = enter("open", path_);
  maybe_fail(world, path_);
  state_ = std::make_unique<State>(State{world.files.open_trash(path_)});
}

Trash::~Trash() {
  enter("leave", path_);
}

bool Trash::take(const std::string& file) const {
  sim::World& world = enter("throw away", file);
  maybe_fail(world, path_);
  if (!world.files.trash_is_open(path_, state_->number) || world.files.find(file) == nullptr) return false;
  world.files.unlink(file);
  return true;
}

void Trash::close(const std::string& path) {
  enter("close", path).files.close_trash(path);
}

}  // namespace wharf::platform
