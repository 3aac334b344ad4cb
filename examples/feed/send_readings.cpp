// Sends the last full minute of readings from some meters, one a second from each, to a table like this:
//
//   CREATE TABLE readings (meter bigint, ts timestamptz, kw numeric(9,3), note text, PRIMARY KEY (meter, ts))
//     WITH (event_time = 'ts');
#include <millrace/feed.h>

#include <iostream>

using namespace std::chrono_literals;

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "Usage: send_readings HOST:PORT TABLE METERS\n";
    return 2;
  }
  const int64_t meters = std::stoll(argv[3]);
  const millrace::client::Time end =
      std::chrono::floor<std::chrono::minutes>(std::chrono::system_clock::now());
  try {
    millrace::client::Options options;
    options.cluster = {argv[1]};
    millrace::client::Feed feed(options, argv[2], "example");
    for (auto time = end - 1min; time < end; time += 1s) {
      for (int64_t meter = 0; meter < meters; ++meter) feed.add({meter, time, 1.25, "ok"});
    }
    // Once this returns, every record is on the disks of two nodes, and the minute's windows turn final.
    const millrace::client::Counts counts = feed.advance(end);
    feed.close();
    std::cout << counts.saved << " saved, " << counts.duplicate << " duplicate\n";
  } catch (const millrace::client::Failure& failure) {
    std::cerr << failure.sqlstate << ": " << failure.what() << '\n';
    return 1;
  }
}
