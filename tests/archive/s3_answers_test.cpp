// Answers that Amazon's reference lists, and that the tests' S3 server never gives.
#include <poll.h>

#include <fstream>
#include <future>

#include "archive/objects.h"
#include "archive/s3_settings.h"
#include "files/archive_status.h"
#include "fixture.h"

namespace wharf::archive::test {
namespace {

using cluster::Descriptor;
using testing::HasSubstr;

std::string answer(int status, const std::string& body, const std::string& header = "") {
  return concat("HTTP/1.1 ", status, " -\r\n", header, "Connection: close\r\nContent-Length: ", body.size(),
                "\r\n\r\n", body);
}

std::string refusal(int status, const std::string& code, const std::string& more = "") {
  return answer(status, "<Error><Code>" + code + "</Code>" + more + "</Error>");
}

class S3Answers : public testing::Test {
 protected:
  S3Answers() {
    for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_MAX_ATTEMPTS", "AWS_PROFILE", "WHARF_S3_ROLE"})
      unsetenv(name);
    setenv("AWS_SHARED_CREDENTIALS_FILE", credentials_.c_str(), 1);
    setenv("no_proxy", "*", 1);
    renew("first");
    store_ = open_store({"s3://port", "http://" + port_.address()});
  }

  void renew(const std::string& token) const {
    std::ofstream(credentials_)
        << "[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token=" << token;
  }

  using Respond = std::function<std::string(const std::string&)>;

  std::string get(const Respond& respond) const {
    return ask(respond, [&] { return store_->get("name").value(); });
  }

  // Does the work against a server that gives `respond` each request. The result is the work's, or else the error.
  std::string ask(const Respond& respond, const std::function<std::string()>& work) const {
    auto result = std::async(std::launch::async, [&] {
      std::string outcome;
      const std::optional<Error> error =
          caught([&] { outcome = work(); }, Errc::io, Errc::invalid_argument, Errc::read_only, Errc::corrupt);
      return error ? error->what() : outcome;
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
    const auto is_whole = [&] {
      const size_t end = request.find("\r\n\r\n"), length = request.find("Content-Length: ");
      return end != std::string::npos &&
             request.size() == end + 4 + (length < end ? std::stoul(request.substr(length + 16)) : 0);
    };
    for (char next = 0; !is_whole() && poll(&input, 1, -1) == 1 && read(input.fd, &next, 1) == 1;)
      request += next;
    return request;
  }

  TempDir directory_;
  std::string credentials_ = directory_.file("credentials");
  Port port_;
  Descriptor listener_ = cluster::listen_on(port_.address());
  std::unique_ptr<Store> store_;
};

// One mock on loopback stands for the bucket and for the source of its credentials.
class S3Roles : public S3Answers {
 protected:
  S3Roles() {
    for (const char* name :
         {"AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_ENDPOINT_URL_STS", "AWS_CONTAINER_CREDENTIALS_FULL_URI"})
      setenv(name, url_.c_str(), 1);
    setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_.c_str(), 1);
    setenv("AWS_WEB_IDENTITY_TOKEN_FILE", token_.c_str(), 1);
    setenv("AWS_ROLE_ARN", "arn:aws:iam::1:role/port", 1);
    setenv("AWS_MAX_ATTEMPTS", "3", 1);
    std::ofstream(token_) << "proof+1\n";
  }
  ~S3Roles() override { unsetenv("WHARF_S3_ROLE"); }

  void take(const char* role) {
    setenv("WHARF_S3_ROLE", role, 1);
    store_ = open_store({"s3://port", url_});
  }

  // The bucket takes only the newest credentials.
  std::string get_with(const Respond& source) {
    return get([&](const std::string& request) {
      if (!request.starts_with("GET /port/")) return source(request);
      EXPECT_THAT(request, HasSubstr("Credential=id/"));
      const bool is_newest =
          request.find(concat("x-amz-security-token: token", issued_, "\r")) != std::string::npos;
      return is_newest ? answer(200, "object") : refusal(400, "ExpiredToken");
    });
  }

  std::string issue_json() {
    return answer(
        200, concat(R"({"AccessKeyId": "id", "SecretAccessKey": "hush", "Token": "token)", ++issued_, "\"}"));
  }

  std::string url_ = "http://" + port_.address();
  std::string token_ = directory_.file("token");
  int issued_ = 0;
};

TEST_F(S3Roles, AnInstancesCredentialsAreKeptUntilTheyExpire) {
  take("instance");
  const auto source = [&](const std::string& request) {
    if (request.starts_with("PUT /latest/api/token ")) return answer(200, "session");
    EXPECT_THAT(request, HasSubstr("X-aws-ec2-metadata-token: session\r"));
    if (request.starts_with("GET /latest/meta-data/iam/security-credentials/ ")) return answer(200, "port\n");
    EXPECT_THAT(request, HasSubstr("security-credentials/port "));
    return issue_json();
  };
  for (int gets = 0; gets < 3; ++gets) EXPECT_EQ(get_with(source), "object");
  EXPECT_EQ(issued_++, 1);
  EXPECT_EQ(get_with(source), "object");
  EXPECT_EQ(issued_, 3);
}

TEST_F(S3Roles, AContainersTokenIsReadEachTimeAndItsSourceIsTriedAgain) {
  take("container");
  for (const std::string token : {"one", "two"}) {
    std::ofstream(token_) << token;
    bool has_failed = false;
    const auto source = [&](const std::string& request) {
      EXPECT_THAT(request, HasSubstr("Authorization: " + token + "\r"));
      return std::exchange(has_failed, true) ? issue_json() : answer(503, "");
    };
    EXPECT_EQ(get_with(source), "object");
    ++issued_;
  }
}

TEST_F(S3Roles, AWebIdentityIsExchanged) {
  take("web-identity");
  const auto source = [&](const std::string& request) {
    EXPECT_THAT(request, HasSubstr("RoleArn=arn%3Aaws%3Aiam%3A%3A1%3Arole%2Fport&"));
    EXPECT_THAT(request, testing::EndsWith("&WebIdentityToken=proof%2B1"));
    return answer(200,
                  "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
                  "<AccessKeyId>id</AccessKeyId><SecretAccessKey>hush</SecretAccessKey><SessionToken>token0</"
                  "SessionToken>"
                  "</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>");
  };
  EXPECT_EQ(get_with(source), "object");
}

TEST_F(S3Roles, AFailureNamesItsCauseAndNoSecret) {
  const auto expect_error = [&](const char* role, const std::string& given, const char* cause) {
    take(role);
    EXPECT_THAT(get_with([&](const std::string&) { return given; }),
                testing::AllOf(HasSubstr(cause), Not(HasSubstr("hush")), Not(HasSubstr("proof"))));
  };
  expect_error("container", answer(200, R"({"SecretAccessKey": "hush")"), "has no AccessKeyId");
  expect_error("container", answer(200, R"({"AccessKeyId": "id", "SecretAccessKey": "hush", "Token": 1})"),
               "has no Token");
  expect_error("instance", answer(302, "hush", "Location: " + url_ + "/elsewhere\r\n"), "it answers 302");
  expect_error(
      "web-identity",
      answer(
          403,
          "<ErrorResponse><Error><Code>AccessDenied</Code><Message>proof</Message></Error></ErrorResponse>"),
      "403 AccessDenied");
}

TEST_F(S3Roles, NoSourceIsAskedUnlessBothTheRoleAndItsAddressAreGiven) {
  fs::remove(credentials_);
  const auto open = [&] { return open_store({"s3://port", url_})->place(); };
  const auto nobody = [](const std::string& request) {
    ADD_FAILURE() << request;
    return "";
  };
  EXPECT_THAT(ask(nobody, open), HasSubstr("needs credentials"));
  for (const auto& [role, address] : {std::pair("instance", "AWS_EC2_METADATA_SERVICE_ENDPOINT"),
                                      std::pair("container", "AWS_CONTAINER_CREDENTIALS_FULL_URI"),
                                      std::pair("web-identity", "AWS_ENDPOINT_URL_STS")}) {
    setenv("WHARF_S3_ROLE", role, 1);
    unsetenv(address);
    EXPECT_THAT(ask(nobody, open), HasSubstr(concat("needs ", address)));
  }
}

TEST_F(S3Answers, ARequestThatIsRefusedOnlyForNowIsSentAgain) {
  for (const std::string& first : {refusal(403, "RequestTimeTooSkewed"), refusal(307, "TemporaryRedirect"),
                                   refusal(400, "IncompleteBody"), refusal(400, "TokenRefreshRequired")}) {
    int requests = 0;
    EXPECT_EQ(get([&](const std::string&) { return ++requests == 1 ? first : answer(200, "object"); }),
              "object");
  }
}

TEST_F(S3Answers, AStatusOfSuccessAloneProvesNothing) {
  const std::string etag = "etag: \"1\"\r\n", error = " \n<Error><Code>InternalError</Code></Error>",
                    page = "<!DOCTYPE html><html>Back soon</html>";
  const auto expect_second_try = [&](const std::function<void()>& work, const std::string& proof,
                                     const std::vector<std::string>& false_answers) {
    for (const std::string& first : false_answers) {
      int requests = 0;
      const auto respond = [&](const std::string&) { return ++requests == 1 ? first : proof; };
      EXPECT_EQ(ask(respond, [&] { return work(), ""; }), "");
      EXPECT_EQ(requests, 2) << first;
    }
  };
  expect_second_try([&] { store_->put("name", std::string_view("object")); }, answer(200, "", etag),
                    {answer(200, ""), answer(200, error, etag), answer(200, page), answer(202, "", etag)});
  expect_second_try([&] { store_->remove({"name"}); }, answer(204, ""),
                    {answer(200, error), answer(200, page), answer(202, "")});
  expect_second_try([&] { store_->get("name"); }, answer(200, "object"),
                    {answer(200, error), answer(200, page), answer(204, ""), answer(206, "obj")});
  expect_second_try([&] { store_->list("log"); },
                    answer(200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"),
                    {answer(200, error), answer(200, page), answer(200, "")});
}

TEST_F(S3Answers, AListingMustBeOfItsFolderAndSayThatItIsWhole) {
  for (const std::string inside : {"", "<Prefix>base/</Prefix><IsTruncated>false</IsTruncated>"}) {
    const auto respond = [&](const std::string&) {
      return answer(200, "<ListBucketResult>" + inside + "</ListBucketResult>");
    };
    EXPECT_THAT(ask(respond, [&] { return store_->list("log"), ""; }), HasSubstr("no whole listing"));
  }
}

TEST_F(S3Answers, AnUploadHasTheDigestThatObjectLockNeeds) {
  const auto respond = [](const std::string& request) {
    EXPECT_THAT(request, HasSubstr("Content-MD5: qM/eYzG9WesqyW+JEcS2Zg==\r\n"));
    return answer(200, "", "ETag: 1\r\n");
  };
  EXPECT_EQ(ask(respond, [&] { return store_->put("name", std::string_view("object")), ""; }), "");
}

// So an archiver writes it again, and pruning gives up nothing on its account.
TEST_F(S3Answers, AColdObjectCountsAsOneThatCannotBeRead) {
  const auto respond = [](const std::string&) { return refusal(403, "InvalidObjectState"); };
  EXPECT_THAT(get(respond), HasSubstr("cold storage"));
  EXPECT_EQ(ask(respond, [&] { return read_head(*store_) ? "a head" : "none"; }), "none");
  EXPECT_EQ(store_->failed_reads(), 2U);
}

TEST_F(S3Answers, CredentialsAreReadAsAmazonsToolsReadThem) {
  std::ofstream(credentials_) << "[default] # ours\nAWS_ACCESS_KEY_ID=a\nAws_Secret_Access_Key: b=c\n"
                                 "# aws_access_key_id=old\n[other]\naws_access_key_id=other\n";
  const Credentials found = S3Settings({"s3://port", "http://" + port_.address()}).renew_credentials();
  EXPECT_EQ(found.key_id + " " + found.secret, "a b=c");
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
  EXPECT_EQ(S3Settings({"s3://port", "https://s3.fr-par.example"}).region, "fr-par");
  EXPECT_EQ(S3Settings({"s3://port", "https://s3.my-company.example"}).region, "us-east-1");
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
