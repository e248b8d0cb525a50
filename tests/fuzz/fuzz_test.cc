#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/random.h"
#include "fuzz_target.h"

namespace spindown {
namespace {

constexpr int kInputCount = 10000;

void MutateInput(Random& random, std::string& input) {
  if (input.empty()) return;
  const size_t position = random.DrawBelow(input.size());
  const size_t length = std::min(size_t{1} << random.DrawBelow(6), input.size() - position);
  switch (random.DrawBelow(5)) {
    case 0:
      input[position] ^= static_cast<char>(1U << random.DrawBelow(8));
      break;
    case 1:
      input[position] = static_cast<char>(random());
      break;
    case 2:
      input.replace(position, length, length, random.DrawBernoulli(0.5) ? '\0' : '\xFF');
      break;
    case 3:
      input.erase(position, length);
      break;
    default:
      input.insert(random.DrawBelow(input.size()), input.substr(position, length));
  }
}

class FuzzTest : public testing::TestWithParam<const FuzzTarget*> {};

TEST_P(FuzzTest, MutatedInputsViolateNoGuarantee) {
  spdlog::set_level(spdlog::level::off);
  const FuzzTarget& target = *GetParam();
  const std::vector<std::string> seeds = target.make_seeds();
  for (const std::string& seed : seeds) ASSERT_TRUE(target.run_input(seed));

  Random random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < kInputCount; ++iteration) {
    std::string input = seeds[random.DrawBelow(seeds.size())];
    do {
      MutateInput(random, input);
    } while (random.DrawBernoulli(0.5));
    accepted_count += target.run_input(input);
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, kInputCount);
}

INSTANTIATE_TEST_SUITE_P(Parsers, FuzzTest, testing::ValuesIn(kFuzzTargets),
                         [](const auto& info) { return std::string(info.param->name); });

}  // namespace
}  // namespace spindown
