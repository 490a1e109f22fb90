#pragma once

#include <cstdint>

#include "driver/settings.h"

namespace torture {

// Opens the database, works through one or two clients, closes it, and so on until the process is killed.
[[noreturn]] void run_clients(const Settings& settings, uint32_t round, uint32_t process, uint32_t life);

}  // namespace torture
