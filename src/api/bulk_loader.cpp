#include "api/running_body.h"
#include "api/state.h"
#include "platform/faults.h"
#include "txn/large/bulk_load.h"

namespace wharf {

struct [[gnu::visibility("hidden")]] BulkLoader::State {
  State(EnginePtr of_engine, Table table)
      : engine(std::move(of_engine)), load(std::make_unique<txn::BulkLoad>(*engine, table)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    platform::expect_faults();
    if (engine->inherited()) std::ignore = load.release();
  }

  EnginePtr engine;
  std::unique_ptr<txn::BulkLoad> load;
};

namespace {

txn::BulkLoad& open(const std::unique_ptr<BulkLoader::State>& state) {
  if (!state) fail_ended("bulk load");
  if (state->engine->inherited()) fail_inherited("bulk load", *state->engine);
  platform::expect_faults();
  return *state->load;
}

}  // namespace

BulkLoader Database::bulk_load(Table table) {
  check_outside_update(State::engine_behind(*this));
  return BulkLoader(std::make_unique<BulkLoader::State>(state_->engine(), table));
}

BulkLoader::BulkLoader(std::unique_ptr<State> state) : state_(std::move(state)) {}
BulkLoader::BulkLoader(BulkLoader&&) noexcept = default;
BulkLoader& BulkLoader::operator=(BulkLoader&&) noexcept = default;
BulkLoader::~BulkLoader() = default;

void BulkLoader::switch_to(Table table) {
  open(state_).switch_to(table);
}

void BulkLoader::append(Bytes key, Bytes value) {
  txn::BulkLoad& load = open(state_);
  try {
    load.append(key, value);
  } catch (...) {
    if (!load.usable()) state_.reset();
    throw;
  }
}

Position BulkLoader::commit() {
  txn::BulkLoad& load = open(state_);
  const std::unique_ptr<State> ending = std::move(state_);
  check_outside_update(*ending->engine);
  const Position position = number_of(ending->engine->watch([&] { return load.commit(); }));
  ending->engine->handle().given_positions().add(position);
  return position;
}

}  // namespace wharf
