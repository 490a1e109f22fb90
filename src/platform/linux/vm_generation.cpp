#include "platform/vm_generation.h"

#include <elf.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <atomic>
#include <span>
#include <string_view>

#include "platform/linux/proc.h"

namespace wharf::platform {
namespace {

using VdsoGetrandom = ssize_t (*)(void* bytes, size_t size, unsigned flags, void* state, size_t state_size);

// The kernel's struct vgetrandom_state. It is no promised interface, so one of another size is left alone.
constexpr size_t random_state_words = 18, random_generation_word = 16;
constexpr size_t random_state_bytes = random_state_words * sizeof(uint64_t);

// `dlsym` would take the loader's lock, which a program's constructors hold, and static programs have none.
uintptr_t find_in_vdso(std::string_view suffix) {
  const uintptr_t base = getauxval(AT_SYSINFO_EHDR);
  if (base == 0) return 0;
  // NOLINTBEGIN(performance-no-int-to-ptr): the kernel gives the address as a number
  const auto& file = *reinterpret_cast<const Elf64_Ehdr*>(base);
  const std::span sections(reinterpret_cast<const Elf64_Shdr*>(base + file.e_shoff), file.e_shnum);
  for (const Elf64_Shdr& table : sections) {
    if (table.sh_type != SHT_DYNSYM) continue;
    const auto* names = reinterpret_cast<const char*>(base + sections[table.sh_link].sh_offset);
    const auto* symbols = reinterpret_cast<const Elf64_Sym*>(base + table.sh_offset);
    // NOLINTEND(performance-no-int-to-ptr)
    for (const Elf64_Sym& symbol : std::span(symbols, table.sh_size / sizeof(Elf64_Sym))) {
      if (!std::string_view(names + symbol.st_name).ends_with(suffix)) continue;
      const Elf64_Shdr& text = sections[symbol.st_shndx];
      return base + text.sh_offset + (symbol.st_value - text.sh_addr);
    }
  }
  return 0;
}

VdsoGetrandom find_getrandom() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto call = reinterpret_cast<VdsoGetrandom>(find_in_vdso("_getrandom"));
  std::array<uint32_t, 16> parameters{};  // a vgetrandom_opaque_params, which begins with the state's size
  const bool is_known = call != nullptr && call(nullptr, 0, 0, parameters.data(), SIZE_MAX) == 0 &&
                        parameters[0] == random_state_bytes;
  const auto has = [](const char* driver) { return access(driver, F_OK) == 0; };
  return is_known && has("/sys/bus/platform/drivers/vmgenid") ? call : nullptr;
}

}  // namespace

// The vDSO's getrandom copies the count into the caller's state, so as to notice the next reseed.
uint64_t ReseedCounter::read() {
  static std::atomic<VdsoGetrandom> found;
  static std::atomic<bool> has_looked;
  if (!has_looked) {
    found = find_getrandom();
    has_looked = true;
  }
  const VdsoGetrandom call = found;
  if (call == nullptr) return 0;
  constexpr size_t page_bytes_min = 4096;
  uint64_t* state = states_.data();
  if (reinterpret_cast<uintptr_t>(state) % page_bytes_min + random_state_bytes > page_bytes_min)
    state += random_state_words;
  char unused = 0;
  return call(&unused, 1, 0, state, random_state_bytes) == 1 ? state[random_generation_word] : 0;
}

uint64_t device_event_count() {
  return std::strtoull(start_of_proc_file("/sys/kernel/uevent_seqnum").c_str(), nullptr, 10);
}

}  // namespace wharf::platform
