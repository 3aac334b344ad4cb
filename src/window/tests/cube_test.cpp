#include "window/panes/cube.h"

#include <gtest/gtest.h>

#include "window/panes/sharing.h"
#include "window/panes/sweep.h"
#include "window/tests/model.h"

namespace millrace::window {
namespace {

constexpr uint32_t kEventTime = 1;

TimeRange every_second(Timestamp time) { return {floor_to(time, 1s), floor_to(time, 1s) + 1s}; }

std::map<Timestamp, Lines> assembled(const SharedView& view, const Filler& filler) {
  const SharedPaneSet set = unshared(view);
  PaneStore store(set);
  store.add(filler.packed());
  std::map<Timestamp, Lines> results;
  const SweepRequest all{.ends = {timestamp(0), timestamp(0) + 1h}, .windows_max = 1000};
  for (const WindowResult& result :
       Sweeper(*set, window::bind(view, *set)).sweep(*store.snapshot(), all).results) {
    if (result.rows.rows > 0) results[result.window.end] = lines_of(result.rows);
  }
  return results;
}

TEST(Cubes, GiveWhatEachSetsOwnPassWould) {
  sim::Random random(1);
  std::vector<Record> records(2000);
  for (Record& record : records) record = random_record(random, timestamp(random.below(30'000'000)));
  const Batch batch = batch_of(records);
  std::vector<ModelView> models(40);
  std::vector<SharedView> views(models.size());
  std::vector<SharedRecipe> recipes(models.size());
  for (size_t i = 0; i < models.size(); ++i) {
    models[i] = random_view(random);
    views[i] = compile(std::make_shared<catalog::ViewDef>(models[i].def("v", 1)), readings_table());
    recipes[i] = std::make_shared<Recipe>(unshared(views[i])->def);
  }

  EXPECT_TRUE(choose_cubes(recipes, batch, 3).empty());
  const std::vector<Cube> cubes = choose_cubes(recipes, batch, 1'000'000);
  ASSERT_FALSE(cubes.empty());
  for (const Cube& cube : cubes) {
    Filler finer(cube.recipe, {}, every_second);
    finer.add(batch, {timestamp(0), timestamp(0) + 30s}, kEventTime);
    for (const size_t i : cube.served) {
      Filler filler(recipes[i], {}, every_second);
      filler.roll_up(finer);
      EXPECT_EQ(assembled(views[i], filler), models[i].results(records, {}));
    }
  }
}

}  // namespace
}  // namespace millrace::window
