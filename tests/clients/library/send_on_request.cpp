// For each line "HOST:PORT TABLE TIME" of its input, sends a hundred meters' readings as the feed north, and
// prints how many were saved, or the failure. The feeds stay open.
#include <millrace/feed.h>

#include <iostream>
#include <map>

int main() {
  std::map<std::string, millrace::client::Feed> feeds;
  for (std::string address, table, time; std::cin >> address >> table >> time;) {
    try {
      millrace::client::Options options;
      options.cluster = {address};
      options.progress_from_records = false;
      options.patience = std::chrono::seconds(6);
      millrace::client::Feed& feed = feeds.try_emplace(address, options, table, "north").first->second;
      for (int64_t meter = 0; meter < 100; ++meter) feed.add({meter, time, 1.0});
      std::cout << feed.flush().saved << '\n';
    } catch (const millrace::client::Failure& failure) {
      std::cout << failure.what() << '\n';
    }
    std::cout.flush();
  }
}
