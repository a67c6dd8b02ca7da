#include <gmock/gmock.h>

#include <fstream>

#include "app/config/config_table.h"
#include "app/deployment/host_directories.h"
#include "app/launcher/temporary_directory.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> list_coordinators(const std::vector<Host>& hosts) {
  std::vector<std::string> addresses;
  for (const Host& host : hosts) {
    if (host.roles.contains("coordinator")) addresses.push_back(host.address);
  }
  return addresses;
}

TEST(HostListTest, HostsTakeTurnsInThreeZones) {
  const std::vector<Host> hosts = parse_host_list({"One", "two", "10.0.0.3", "four=live.example.com"});
  EXPECT_THAT(list_coordinators(hosts), ElementsAre("one", "two", "10.0.0.3"));
  EXPECT_NE(hosts[1].zone, hosts[0].zone);
  EXPECT_EQ(hosts[3].zone, hosts[0].zone);
  EXPECT_EQ(hosts[3].public_address, "live.example.com");
  EXPECT_THAT(hosts[3].roles, ElementsAre("audio", "edge", "ingest", "merger", "video"));
}

TEST(HostListTest, CoordinatorsGoToTheZonesThatHaveNone) {
  EXPECT_THAT(list_coordinators(parse_host_list({"a1/x", "a2/x", "b1/y", "b2/y/coordinator", "c1/z"})),
              ElementsAre("a1", "b2", "c1"));
}

TEST(HostListTest, NamesTheCauseOfARefusal) {
  const std::pair<std::vector<std::string>, const char*> cases[] = {
      {{"a", "b"}, "coordinator on at least 3 hosts, not on 2"},
      {{"a", "b", "c/z/coordinator"}, "merger on at least 3 hosts, not on 2"},
      {{"a", "b", "A"}, "\"a\" is listed twice"},
      {{"a", "b", "c/z/merger,viewer"}, "the role \"viewer\""},
      {{"a", "b", "c/z/"}, "the role \"\""},
      {{"a", "b", "c:7400"}, "the host must have"},
      {{"a", "b", ".."}, "the host must have"},
      {{"a", "b", "c/$(id)"}, "the zone must have"},
      {{"a", "b", "c="}, "the public host must have"}};
  for (const auto& item : cases)
    EXPECT_THAT([&] { parse_host_list(item.first); }, ThrowsMessage<std::exception>(HasSubstr(item.second)));
}

class HostDirectoriesTest : public testing::Test {
 protected:
  DeploymentRequest make_request(const std::string& output_name,
                                 const std::vector<std::string>& items) const {
    return {.hosts = parse_host_list(items), .output_directory = get_path(output_name)};
  }
  fs::path get_path(const std::string& name) const { return directory_.get_path() / name; }
  std::string read_text(const std::string& name) const { return read_config_file(get_path(name)); }

 private:
  TemporaryDirectory directory_;
};

TEST_F(HostDirectoriesTest, AHostGetsOnlyTheSecretsOfItsRoles) {
  write_host_directories(make_request("out", {"a", "b", "c", "d=d.example.com/a/edge", "e/b/video"}));
  std::set<std::string> key_paths;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(get_path("out/hosts/d"))) {
    if (file.path().extension() == ".key") key_paths.insert(fs::relative(file, get_path("out/hosts/d")));
  }
  EXPECT_THAT(key_paths, ElementsAre("credentials/edge/node.key", "credentials/edge/playback.key"));
  EXPECT_EQ(fs::status(get_path("out/hosts/d")).permissions(), fs::perms::owner_all);
  EXPECT_THAT(read_text("out/hosts/d/edge.env"), HasSubstr("--public-host d.example.com"));
  EXPECT_THAT(read_text("out/hosts/a/video.env"), HasSubstr("--core-share"));
  EXPECT_THAT(read_text("out/hosts/e/video.env"), testing::Not(HasSubstr("--core-share")));
}

TEST_F(HostDirectoriesTest, MoreHostsJoinWithTheSameAuthorityAndCoordinators) {
  write_host_directories(make_request("first", {"a", "b", "c"}));
  DeploymentRequest request = make_request("second", {"d", "a", "b", "c"});
  request.authority_directory = get_path("first/authority");
  EXPECT_THAT([&] { write_host_directories(request); },
              ThrowsMessage<std::exception>(HasSubstr("has a:7400,b:7400,c:7400")));
  request.hosts = parse_host_list({"a", "b", "c", "d"});
  write_host_directories(request);
  for (const std::string name : {"ca.crt", "token.key"}) {
    EXPECT_EQ(read_text("second/hosts/d/credentials/ingest/" + name),
              read_text("first/hosts/a/credentials/ingest/" + name));
  }
}

TEST_F(HostDirectoriesTest, ARefusalChangesNothing) {
  DeploymentRequest request = make_request("out", {"a", "b", "c"});
  request.config_path = get_path("bad.toml");
  std::ofstream(request.config_path) << "[cluster]\nretension_s = 5\n";
  EXPECT_THAT([&] { write_host_directories(request); },
              ThrowsMessage<std::exception>(HasSubstr("retension_s")));
  EXPECT_FALSE(fs::exists(request.output_directory));

  request.config_path.clear();
  write_host_directories(request);
  const std::string authority_key = read_text("out/authority/ca.key");
  EXPECT_THAT([&] { write_host_directories(request); }, ThrowsMessage<std::exception>(HasSubstr("exists")));
  EXPECT_EQ(read_text("out/authority/ca.key"), authority_key);
}

}  // namespace
}  // namespace tracksplit
