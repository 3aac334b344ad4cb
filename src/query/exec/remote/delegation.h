// A leader's side of having a follower help with one round of a scan.
//
// The follower takes portions as its lanes come free, and its results are held here until it has finished
// them all. If it does not, they are dropped and the portions go back to the leader. So each counts exactly
// once.
#pragma once

#include "query/exec/core/page.h"
#include "query/exec/remote/fragment_work.h"

namespace millrace::query {

class Delegation : public std::enable_shared_from_this<Delegation> {
 public:
  // `number` is the helper's, as in Portion::home.
  Delegation(Engine& engine, std::shared_ptr<FragmentWork> work, uint32_t number);

  // Asks the helper, which works for as long as the result lives.
  [[nodiscard]] std::shared_ptr<void> start(Address helper, HelpScan request);
  // For when no portion is left to take. Returns the results, or gives the portions back at the deadline.
  Task<Pages> finish(Instant deadline);

  Task<TakePortion::Reply> serve(TakePortion request);
  Task<ReturnPage::Reply> serve(ReturnPage request);

 private:
  Task<> call(Address helper, HelpScan request);
  Task<std::vector<Bytes>> read_for_helper(Portion portion);
  void take_back();

  Engine& engine_;
  std::shared_ptr<FragmentWork> work_;
  uint32_t number_;
  uint64_t ticket_;
  std::vector<Portion> lent_;  // Whose results are not complete yet.
  Pages pages_;
  size_t rows_ = 0;  // Of those.
  Signal ended_;
  TaskScope calling_;
};

}  // namespace millrace::query
