#pragma once

#include <cstdint>

#include "driver/settings.h"

namespace torture {

// Opens the database, works through one or two clients, closes it, and so on until the process is killed.
[[noreturn]] void run_clients(const Settings& settings, uint32_t round, uint32_t process, uint32_t life);

// For each step of the engine. It records those that tell who holds pages aside, and who waits for them.
void record_step(std::string_view step);

}  // namespace torture
