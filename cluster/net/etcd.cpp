#include "net/etcd.h"

#include <openssl/evp.h>

#include <nlohmann/json.hpp>

#include "net/record_json.h"

namespace wharf::cluster {
namespace {

using Json = nlohmann::json;

constexpr size_t reply_bytes_max = 1 << 20;
constexpr size_t quoted_bytes_max = 200;
constexpr std::chrono::milliseconds repeat_gap{100};
constexpr std::chrono::minutes look_up_time_max{1};

std::string recode(decltype(EVP_EncodeBlock) code, const std::string& from) {
  std::string to(2 * from.size() + 4, '\0');
  const int size = code(reinterpret_cast<unsigned char*>(to.data()),
                        reinterpret_cast<const unsigned char*>(from.data()), static_cast<int>(from.size()));
  if (size < 0) throw Refused("its answer is not in base 64");
  to.resize(size);
  return to;
}

std::string to_base64(const std::string& text) {
  return recode(EVP_EncodeBlock, text);
}

std::string from_base64(const std::string& coded) {
  std::string text = recode(EVP_DecodeBlock, coded);
  text.erase(text.find_last_not_of('\0') + 1);  // OpenSSL decodes the padding too
  return text;
}

// A transaction that only reads is as linearizable as any other.
std::string transaction_for(const EtcdRequest& request, const std::string& plain_key) {
  const std::string key = to_base64(plain_key);
  Json read;
  read["request_range"]["key"] = key;
  Json transaction;
  if (request.change) {
    Json put;
    put["request_put"] = {{"key", key}, {"value", to_base64(encode_record(*request.change))}};
    transaction["compare"].push_back(
        {{"key", key}, {"target", "MOD"}, {"mod_revision", std::to_string(request.revision)}});
    transaction["success"].push_back(put);
    transaction["failure"].push_back(read);
  }
  transaction["success"].push_back(read);
  return transaction.dump();
}

EtcdAnswer parse_answer(const std::string& reply, const std::string& key) try {
  const Json json = Json::parse(reply);
  const Json& responses = json.at("responses");
  const Json& range = responses.at(responses.size() == 2 ? 1 : 0).at("response_range");
  if (!range.contains("kvs"))
    return {.failure = "etcd has no record " + key + "; the cluster has not been founded there",
            .is_absent = true};
  const Json& found = range.at("kvs").at(0);
  const uint64_t revision = Json::parse(found.at("mod_revision").get<std::string>());
  return {StoredRecord{decode_record(from_base64(found.at("value"))), revision},
          responses.at(0).contains("response_put")};
} catch (const Json::exception&) {
  throw Refused("it answers " + reply.substr(0, quoted_bytes_max));
}

size_t collect(char* bytes, size_t /*one*/, size_t size, void* reply) {
  auto& text = *static_cast<std::string*>(reply);
  if (text.size() + size > reply_bytes_max) return 0;
  text.append(bytes, size);
  return size;
}

int refuse_look_up(void* /*resolver*/, void* /*reserved*/, void* /*given*/) {
  return 1;
}

void require(CURLMcode result) {
  if (result != CURLM_OK)
    throw std::runtime_error(std::string("libcurl failed: ") + curl_multi_strerror(result));
}

void set(CURL* easy, CURLoption option, auto value) {
  const CURLcode result = curl_easy_setopt(easy, option, value);
  if (result != CURLE_OK)
    throw std::runtime_error(std::string("libcurl failed: ") + curl_easy_strerror(result));
}

}  // namespace

Etcd::Etcd(EtcdOptions options, const std::string& database)
    : options_(std::move(options)),
      key_("/wharf/" + database),
      multi_(curl_multi_init(), curl_multi_cleanup),
      easy_(curl_easy_init(), curl_easy_cleanup) {
  if (!multi_ || !easy_) throw std::bad_alloc();
  if (options_.endpoints.empty()) throw Refused("no URL is given for etcd");
  for (const std::string& url : options_.endpoints) {
    if (!url.starts_with("http://") && !url.starts_with("https://"))
      throw Refused("etcd's URL '" + without_password(url) + "' starts with neither http:// nor https://");
    hosts_.emplace_back(url);
  }
  CURL* easy = easy_.get();
  set(easy, CURLOPT_NOSIGNAL, 1L);
  set(easy, CURLOPT_PROXY, "");  // elections must not depend on whatever proxy the environment names
  set(easy, CURLOPT_TIMEOUT_MS, static_cast<long>(options_.timeout.count()));
  set(easy, CURLOPT_WRITEFUNCTION, collect);
  if (!options_.authority_file.empty()) set(easy, CURLOPT_CAINFO, options_.authority_file.c_str());
  if (!options_.authority_file.empty()) set(easy, CURLOPT_CAPATH, nullptr);
  if (!options_.certificate_file.empty()) set(easy, CURLOPT_SSLCERT, options_.certificate_file.c_str());
  if (!options_.key_file.empty()) set(easy, CURLOPT_SSLKEY, options_.key_file.c_str());
}

Etcd::Attempt::Attempt(Etcd& etcd, size_t to_endpoint)
    : multi(etcd.multi_.get()),
      endpoint(to_endpoint % etcd.options_.endpoints.size()),
      easy(curl_easy_duphandle(etcd.easy_.get()), curl_easy_cleanup) {
  if (!easy) throw std::bad_alloc();
  const std::string& url = etcd.options_.endpoints[endpoint];
  set(easy.get(), CURLOPT_URL, (url + (url.ends_with('/') ? "" : "/") + "v3/kv/txn").c_str());
  set(easy.get(), CURLOPT_COPYPOSTFIELDS, etcd.transaction_.c_str());
  set(easy.get(), CURLOPT_WRITEDATA, &reply);
  if (UrlHost& host = etcd.hosts_[endpoint]; host.is_a_name()) {
    if (const std::string& known = host.rule(); !known.empty())
      rule.reset(curl_slist_append(nullptr, known.c_str()));
    set(easy.get(), CURLOPT_RESOLVE, rule.get());
    set(easy.get(), CURLOPT_RESOLVER_START_FUNCTION, refuse_look_up);
  }
  require(curl_multi_add_handle(multi, easy.get()));
}

// A relay has no link before its first request, so that one may wait for a look-up.
void Etcd::start(const EtcdRequest& request) {
  post(transaction_for(request, key_), transaction_.empty() ? Clock::now() + options_.timeout : Clock::now());
}

// Every endpoint is looked up, so that the others are known if this one fails together with the name server.
void Etcd::post(std::string transaction, Clock::time_point awaits_look_up_until) {
  for (UrlHost& host : hosts_) host.refresh();
  hosts_[endpoint_ % hosts_.size()].await_first_answer(awaits_look_up_until);
  transaction_ = std::move(transaction);
  attempts_.emplace_back(*this, endpoint_);
  repeat_at_ = Clock::now() + repeat_gap;
}

// The request fails when its first attempt does, since that is the first to time out.
std::optional<EtcdAnswer> Etcd::take_answer() {
  if (!is_asking()) return std::nullopt;
  int count = 0;
  require(curl_multi_perform(multi_.get(), &count));
  while (const CURLMsg* done = curl_multi_info_read(multi_.get(), &count)) {
    const auto attempt =
        std::ranges::find(attempts_, done->easy_handle, [](const Attempt& each) { return each.easy.get(); });
    EtcdAnswer answer = answer_to(*attempt, done->data.result);
    if (!answer.stored && attempt != attempts_.begin()) continue;
    attempts_.clear();
    return answer;
  }
  if (Clock::now() >= repeat_at_) {
    attempts_.emplace_back(*this, attempts_.back().endpoint + 1);
    repeat_at_ = Clock::now() + repeat_gap;
  }
  return std::nullopt;
}

void Etcd::wait(std::span<pollfd> others, Time timeout) {
  std::vector<curl_waitfd> waits;
  for (const pollfd& other : others) {
    curl_waitfd& each = waits.emplace_back(curl_waitfd{.fd = other.fd});
    if ((other.events & POLLIN) != 0) each.events |= CURL_WAIT_POLLIN;
    if ((other.events & POLLOUT) != 0) each.events |= CURL_WAIT_POLLOUT;
  }
  const auto milliseconds = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  require(curl_multi_poll(multi_.get(), waits.data(), waits.size(), milliseconds, nullptr));
  for (size_t index = 0; index < waits.size(); ++index)
    others[index].revents = waits[index].revents == 0 ? short{0} : others[index].events;
}

// A member that was rebuilt may have come up empty, as a cluster of its own. So one endpoint's "absent" proves nothing.
EtcdAnswer Etcd::ask_each() {
  std::string failures;
  std::map<size_t, EtcdAnswer> absences;  // by endpoint
  for (size_t tried = 0; tried < options_.endpoints.size(); ++tried) {
    const size_t asked = endpoint_;
    EtcdAnswer answer = ask(transaction_for({}, key_));
    if (answer.stored) return answer;
    if (answer.is_absent) absences[asked] = answer;
    failures.append(tried == 0 ? "" : "; ").append(answer.failure);
  }
  if (absences.size() < majority_of(options_.endpoints.size())) throw Refused(failures);
  endpoint_ = absences.begin()->first;
  return absences.begin()->second;
}

StoredRecord Etcd::read() {
  const EtcdAnswer answer = ask_each();
  if (!answer.stored) throw Refused(answer.failure);
  return *answer.stored;
}

void Etcd::create(const Record& record) {
  if (!store(record, 0)) throw Refused("etcd already has the record " + key_);
}

void Etcd::update(const std::function<void(Record&)>& change) {
  for (;;) {
    StoredRecord stored = read();
    const Record before = stored.record;
    change(stored.record);
    if (stored.record == before || store(stored.record, stored.revision)) return;
  }
}

void Etcd::remove() {
  (void)ask_each();  // to find a member that answers
  Json transaction;
  for (const char* request : {"request_delete_range", "request_range"})
    transaction["success"].push_back({{request, {{"key", to_base64(key_)}}}});
  if (const EtcdAnswer answer = ask(transaction.dump()); !answer.is_absent)
    throw Refused("the key " + key_ + " may be left in etcd: " + answer.failure);
}

EtcdAnswer Etcd::ask(std::string transaction) {
  post(std::move(transaction), Clock::now() + look_up_time_max);
  repeat_at_ =
      Clock::time_point::max();  // the operator must be told truly whether it was this change that was stored
  for (;; wait({}, options_.timeout)) {
    if (auto answer = take_answer()) return std::move(*answer);
  }
}

bool Etcd::store(const Record& record, uint64_t revision) {
  const EtcdAnswer answer = ask(transaction_for({record, revision}, key_));
  if (!answer.stored)
    throw Refused(answer.failure + ". Read the record to learn whether the change was made");
  return answer.changed;
}

EtcdAnswer Etcd::answer_to(const Attempt& attempt, CURLcode result) try {
  if (result != CURLE_OK) throw Refused(curl_easy_strerror(result));
  EtcdAnswer answer = parse_answer(attempt.reply, key_);
  endpoint_ = answer.stored ? attempt.endpoint : attempt.endpoint + 1;
  return answer;
} catch (const Refused& refused) {
  endpoint_ = attempt.endpoint + 1;
  return {.failure =
              "etcd at " + without_password(options_.endpoints[attempt.endpoint]) + ": " + refused.what()};
}

}  // namespace wharf::cluster
