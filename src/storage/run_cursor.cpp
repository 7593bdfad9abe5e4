#include "storage/run_cursor.h"

#include "storage/index_page.h"

namespace buddy::storage {
namespace {

constexpr size_t kPagesPerStep = 12;

}  // namespace

void RunCursor::start_read() {
  std::vector<PageReference> references;
  for (size_t index = next_page_;
       index < std::min(next_page_ + kPagesPerStep, run_.get_page_count()); ++index) {
    references.push_back(run_.get_page_reference(index));
  }
  read_.emplace(cache_.read_pages(std::move(references), IoPriority::kBackground));
}

uint64_t RunCursor::get_buffered_end() const {
  return next_page_ < run_.get_page_count() ? run_.get_page(next_page_).first_block
                                            : kMaxVolumeBlocks;
}

Task<size_t> RunCursor::buffer_beyond(uint64_t block) {
  const size_t first_page = next_page_;
  while (get_buffered_end() <= block) {
    records_.erase(records_.begin(), records_.begin() + std::exchange(taken_count_, 0));
    Task<std::vector<Buffer>>& read = *read_;
    const std::vector<Buffer> pages = co_await read;
    next_page_ += pages.size();
    start_read();
    for (const Buffer& page : pages)
      decode_index_page(page.span(), {0, kMaxVolumeBlocks}, records_);
  }
  co_return next_page_ - first_page;
}

Records RunCursor::take_records(uint64_t end_block) {
  const auto first = records_.begin() + taken_count_;
  auto end = std::ranges::lower_bound(first, records_.end(), end_block, {}, &Record::first_block);
  Records taken(first, end);
  truncate_records(taken, end_block);
  while (end != first && std::prev(end)->end_block > end_block) (--end)->first_block = end_block;
  taken_count_ = end - records_.begin();
  return taken;
}

Task<> RunCursor::finish_reading() {
  Task<std::vector<Buffer>>& read = *read_;
  co_await read;
}

}  // namespace buddy::storage
