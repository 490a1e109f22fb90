// Answers that Amazon's reference lists, and that the tests' S3 server never gives.
#include <poll.h>

#include <fstream>
#include <future>

#include "archive/s3_settings.h"
#include "files/archive_status.h"
#include "fixture.h"

namespace wharf::archive::test {
namespace {

using cluster::Descriptor;
using testing::HasSubstr;

std::string answer(int status, const std::string& body) {
  return concat("HTTP/1.1 ", status, " -\r\nConnection: close\r\nContent-Length: ", body.size(), "\r\n\r\n",
                body);
}

std::string refusal(int status, const std::string& code, const std::string& more = "") {
  return answer(status, "<Error><Code>" + code + "</Code>" + more + "</Error>");
}

class S3Answers : public testing::Test {
 protected:
  S3Answers() {
    for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_MAX_ATTEMPTS", "AWS_PROFILE"}) unsetenv(name);
    setenv("AWS_SHARED_CREDENTIALS_FILE", credentials_.c_str(), 1);
    setenv("no_proxy", "*", 1);
    renew("first");
    store_ = open_store({"s3://port", "http://" + port_.address()});
  }

  void renew(const std::string& token) const {
    std::ofstream(credentials_)
        << "[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token=" << token;
  }

  // Gets an object from a server that gives `respond` each request. The result is the object, or else the error.
  std::string get(const std::function<std::string(const std::string&)>& respond) const {
    auto result = std::async(std::launch::async, [&] {
      std::string object;
      const std::optional<Error> error = caught([&] { object = store_->get("name").value(); }, Errc::io,
                                                Errc::invalid_argument, Errc::read_only);
      return error ? error->what() : object;
    });
    while (result.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
      if (const std::optional<Descriptor> client = cluster::accept_from(listener_)) {
        const std::string text = respond(request_from(*client));
        send(client->number(), text.data(), text.size(), MSG_NOSIGNAL);
      }
    }
    return result.get();
  }

  static std::string request_from(const Descriptor& client) {
    std::string request;
    pollfd input{client.number(), POLLIN, 0};
    for (char next = 0;
         !request.ends_with("\r\n\r\n") && poll(&input, 1, -1) == 1 && read(input.fd, &next, 1) == 1;)
      request += next;
    return request;
  }

  TempDir directory_;
  std::string credentials_ = directory_.file("credentials");
  Port port_;
  Descriptor listener_ = cluster::listen_on(port_.address());
  std::unique_ptr<Store> store_;
};

TEST_F(S3Answers, ARequestThatIsRefusedOnlyForNowIsSentAgain) {
  for (const std::string& first : {refusal(403, "RequestTimeTooSkewed"), refusal(307, "TemporaryRedirect"),
                                   refusal(400, "IncompleteBody"), refusal(400, "TokenRefreshRequired")}) {
    int requests = 0;
    EXPECT_EQ(get([&](const std::string&) { return ++requests == 1 ? first : answer(200, "object"); }),
              "object");
  }
}

TEST_F(S3Answers, ARequestOutlastsATokenThatExpiresAndAFileThatIsEmptyWhileItIsRenewed) {
  int requests = 0;
  const auto respond = [&](const std::string& request) {
    if (request.find("x-amz-security-token: second") != std::string::npos) return answer(200, "object");
    ++requests == 1 ? fs::resize_file(credentials_, 0) : renew("second");
    return refusal(400, "ExpiredToken");
  };
  EXPECT_EQ(get(respond), "object");
}

TEST_F(S3Answers, ABucketInAnotherRegionIsRefusedWithTheEndpointThatHasIt) {
  const auto respond = [](const std::string&) {
    return refusal(301, "PermanentRedirect", "<Endpoint>s3.eu-west-1.example</Endpoint>");
  };
  EXPECT_THAT(get(respond), HasSubstr("s3.eu-west-1.example"));
}

TEST_F(S3Answers, AChunkedAnswerMayHaveATrailer) {
  const auto respond = [](const std::string&) {
    return "HTTP/1.1 200 -\r\nConnection: close\r\nTransfer-Encoding: "
           "chunked\r\n\r\n6\r\nobject\r\n0\r\nx-sum: 1\r\n\r\n";
  };
  EXPECT_EQ(get(respond), "object");
}

TEST_F(S3Answers, ARequestOutlastsCredentialsThatAreHalfRenewed) {
  const auto respond = [&](const std::string& request) {
    renew("second");
    return request.find("token: second") != std::string::npos ? answer(200, "object")
                                                              : refusal(403, "SignatureDoesNotMatch");
  };
  EXPECT_EQ(get(respond), "object");
}

TEST_F(S3Answers, SettingsAreSoundBeforeTheCredentialsHaveCome) {
  fs::remove(credentials_);
  EXPECT_NO_THROW(check_settings({"s3://port", "http://" + port_.address()}));
}

TEST_F(S3Answers, TheRegionIsFoundInEachFormOfEndpoint) {
  for (const char* name : {"AWS_REGION", "AWS_DEFAULT_REGION"}) unsetenv(name);
  for (const std::string start : {"s3.", "s3.dualstack.", "s3-fips.", "s3-fips.dualstack."})
    EXPECT_EQ(S3Settings({"s3://port", "https://" + start + "us-west-2.example"}).region, "us-west-2");
}

TEST_F(S3Answers, TwoServersWithOneBucketsNameHaveAStatusEach) {
  setenv("AWS_MAX_ATTEMPTS", "1", 1);
  const std::string path = directory_.file("port.db");
  create_small(path).close();
  for (const Port& closed : std::array<Port, 2>()) {
    const Relay relay(path, "s3://port", {"--endpoint", "http://" + closed.address()});
    await("a round", [&] { return relay.log().find("failed") != std::string::npos; });
  }
  EXPECT_EQ(read_statuses(platform::resolve_path(path)).size(), 2U);
}

}  // namespace
}  // namespace wharf::archive::test
