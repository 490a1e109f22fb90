// The main file's structures, with no file and no log.
#include <gtest/gtest.h>

#include <set>

#include "store/bundle.h"
#include "store/extent_set.h"
#include "store/image.h"
#include "support/random.h"

namespace wharf::test {
namespace {

const Grid grid(512, 512 * 512);
constexpr PageId first_page = 128;
constexpr size_t body_bytes = 512 - sizeof(PageHeader);
using Page = std::vector<char>;

// One page's life: its versions, and the whole page after each.
struct Life {
  Life(Random& random, PageId id, size_t count) {
    Page page(grid.page_bytes);
    for (size_t index = 0; index < count; ++index) {
      const Page before = page;
      const bool whole = index == 0 || random.one_in(8);
      if (whole && random.one_in(2)) std::ranges::fill(page, '\0');
      for (uint64_t runs = random.below(5); runs > 0; --runs) {
        const size_t begin = random.between(sizeof(PageHeader), page.size() - 1);
        const size_t size =
            random.one_in(6) ? page.size() - begin : random.below(page.size() - begin) / 8 + 1;
        std::fill_n(&page[begin], size, random.one_in(4) ? '\0' : static_cast<char>(random.next()));
      }
      const LogPosition stamp{10 * (index + 1)};
      std::string delta(delta_bytes_max(body_bytes), '\0');
      delta.resize(
          encode_delta(whole ? nullptr : &before[sizeof(PageHeader)], body_of(ByteSpan(page)), delta.data()));
      versions.push_back(
          {{whole ? VersionHeader::whole : VersionHeader::delta, stamp, stamp_page(page, id, stamp)}, delta});
      pages.push_back(page);
    }
  }

  Versions versions;
  std::vector<Page> pages;
};

Page replay(Page page, const Versions& versions, PageId id, LogPosition at) {
  for (const Version& version : versions) {
    if (version.header.stamp < at) apply_version(version.header, version.delta, id, page);
  }
  return page;
}

TEST(Versions, JoiningKeepsWhatEachSnapshotSeesAndNoMore) {
  Random random(1);
  Overlay overlay(body_bytes);
  for (int round = 0; round < 2000; ++round) {
    const Life life(random, first_page, random.between(2, 12));
    std::set<size_t> seen{life.pages.size() - 1};
    std::vector<LogPosition> snapshots;
    for (uint64_t count = random.below(4); count > 0; --count) {
      const size_t index = random.between(1, life.pages.size() - 1);
      seen.insert(index);
      snapshots.push_back(life.versions[index].header.stamp + random.between(1, 10));
    }
    Versions joined(life.versions.begin() + 1, life.versions.end());  // so that it rests on a base
    join_versions(joined, Snapshots(snapshots), overlay);
    ASSERT_EQ(joined.size(), seen.size());
    for (const size_t index : seen)
      ASSERT_EQ(replay(life.pages[0], joined, first_page, life.versions[index].header.stamp + 1),
                life.pages[index]);
  }
}

TEST(Versions, ThePastLeadsBackToWhatEachSnapshotSeesAndNoMore) {
  Random random(2);
  Overlay overlay(body_bytes);
  for (int round = 0; round < 2000; ++round) {
    const Life life(random, first_page, random.between(2, 12));
    std::vector<LogPosition> snapshots;
    for (uint64_t count = random.below(5); count > 0; --count)
      snapshots.push_back(life.versions[random.below(life.pages.size())].header.stamp +
                          random.between(1, 10));

    Page page(grid.page_bytes);
    Versions past;
    for (auto next = life.versions.begin(); next != life.versions.end();) {  // in several rewrites
      if (!snapshots.empty() && random.one_in(4)) snapshots.pop_back();
      Versions some(next, next + static_cast<int>(random.between(1, life.versions.end() - next)));
      next += std::ssize(some);
      join_versions(some, Snapshots(snapshots), overlay);
      advance_page(page, first_page, some, past, Snapshots(snapshots), overlay);
    }
    ASSERT_EQ(page, life.pages.back());
    std::set<size_t> seen;
    for (const LogPosition at : snapshots) seen.insert((at - life.versions[0].header.stamp - 1) / 10);
    seen.erase(life.pages.size() - 1);
    ASSERT_EQ(past.size(), seen.size());
    auto index = seen.rbegin();
    for (const Version& version : past) {
      apply_version(version.header, version.delta, first_page, page);
      ASSERT_EQ(page, life.pages[*index++]);
    }
  }
}

TEST(Versions, WhatLiesBeforeAWholeOneIsNeededOnlyByAnOlderSnapshot) {
  const Version delta{{VersionHeader::delta, LogPosition{10}}, {}};
  const Version whole{{VersionHeader::whole, LogPosition{20}}, {}};
  EXPECT_TRUE(need_older({delta}, {}));
  EXPECT_FALSE(need_older({delta, whole}, Snapshots({LogPosition{21}})));
  EXPECT_TRUE(need_older({delta, whole}, Snapshots({LogPosition{20}})));

  GroupVersions group;
  group[0] = {delta, whole};
  Buffer bytes;
  encode_bundle(group, first_page, bytes);
  const ByteSpan versions = bytes.span().subspan(load<VersionRange>(bytes.data()).begin);
  EXPECT_TRUE(has_whole_before(versions, LogPosition{21}));
  EXPECT_FALSE(has_whole_before(versions, LogPosition{20}));
}

GroupVersions random_group(Random& random) {
  GroupVersions group;
  for (uint32_t index = 0; index < grid.group_pages; ++index) {
    if (index == 63 || random.one_in(12))
      group[index] = Life(random, first_page + index, random.between(1, 3)).versions;
  }
  return group;
}

TEST(Bundle, AnyMixtureOfTwoGivesAPagesOwnVersionsOrNone) {
  Random random(3);
  for (int round = 0; round < 300; ++round) {
    const GroupVersions group = random_group(random);
    GroupVersions other = group;
    other[63].back().header.stamp = LogPosition{999};  // the same shape, so that offsets cannot give it away
    if (random.one_in(2)) other = random_group(random);
    Buffer ours;
    Buffer theirs;
    const Part bundle = encode_bundle(group, first_page, ours);
    encode_bundle(other, first_page, theirs);
    const bool mixed = round % 10 != 0;
    const size_t end = std::min(ours.size(), theirs.size());
    for (size_t at = 0; mixed && at < end; at += 4) {
      if (random.one_in(round)) std::memcpy(ours.data() + at, theirs.data() + at, 4);
    }
    for (uint32_t index = 0; index < grid.group_pages; ++index) {
      ASSERT_EQ(bundle.has(index), !group[index].empty());
      if (!bundle.has(index)) continue;
      const Versions found = decode_versions(ours.span(), bundle, grid, first_page + index);
      if (mixed && found.empty()) continue;
      ASSERT_EQ(found, group[index]);
    }
  }
}

TEST(Bundle, AWrongOffsetCannotHideAVersion) {
  Random random(4);
  GroupVersions group;
  group[0] = Life(random, first_page, 2).versions;
  Buffer bytes;
  const Part bundle = encode_bundle(group, first_page, bytes);
  const auto range = load<VersionRange>(bytes.data());
  const auto second = static_cast<uint32_t>(range.begin + stored_bytes(group[0][0]));
  for (const VersionRange wrong : {VersionRange{second, range.end}, VersionRange{range.begin, second}}) {
    store(bytes.data(), wrong);
    EXPECT_TRUE(decode_versions(bytes.span(), bundle, grid, first_page).empty());
  }
}

TEST(Bundle, AVersionOfAnUnknownKindIsRefusedThoughItIsSealed) {
  for (const int kind : {1, 2, 3}) {
    GroupVersions group;
    group[0] = {{{static_cast<VersionHeader::Kind>(kind), LogPosition{10}}, {}}};
    Buffer bytes;
    const Part bundle = encode_bundle(group, first_page, bytes);
    EXPECT_EQ(decode_versions(bytes.span(), bundle, grid, first_page).empty(), kind != VersionHeader::whole);
  }
}

TEST(Image, APagePassesOnlyAsPartOfItsOwnImage) {
  Random random(5);
  const Page page = Life(random, first_page, 3).pages.back();
  std::array<Page, 2> images{page, page};
  std::array<Part, 2> parts;
  for (size_t index = 0; index < 2; ++index) {
    const Page neighbour = Life(random, first_page + 1, 3 + index).pages.back();
    images.at(index).insert(images.at(index).end(), neighbour.begin(), neighbour.end());
    parts.at(index) = seal_image(grid, images.at(index));
  }
  images[0].resize(page.size());
  images[1].resize(page.size());
  unseal_page(images[0], parts[0]);
  unseal_page(images[1], parts[0]);
  EXPECT_EQ(images[0], page);
  EXPECT_FALSE(is_sound(images[1], first_page));
}

TEST(ExtentSet, AgreesWithASetOfBlocks) {
  Random random(6);
  ExtentSet set;
  std::set<uint32_t> model;
  for (int round = 0; round < 5000; ++round) {
    const Extent extent{static_cast<uint32_t>(random.below(200)), static_cast<uint32_t>(random.below(12))};
    ASSERT_EQ(set.overlaps(extent), model.lower_bound(extent.first) != model.lower_bound(extent.end()));
    const bool adds = random.one_in(2);
    adds ? set.add(extent) : set.remove(extent);
    for (uint32_t block = extent.first; block < extent.end(); ++block)
      adds ? model.insert(block).second : model.erase(block);

    std::vector<Extent> runs;
    for (const uint32_t block : model) {
      if (runs.empty() || runs.back().end() != block) runs.push_back({block, 0});
      ++runs.back().count;
    }
    ASSERT_EQ(set.extents(), runs);
    std::erase_if(runs, [](Extent run) { return run.count < 5; });
    const auto best = std::ranges::min_element(runs, {}, &Extent::count);
    ASSERT_EQ(set.smallest_with(5), best == runs.end() ? std::nullopt : std::optional(*best));
  }
}

}  // namespace
}  // namespace wharf::test
