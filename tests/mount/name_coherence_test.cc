// Names and attributes that the second mount has used repeatedly, and changes to them.
#include <sys/fsuid.h>
#include <sys/xattr.h>

#include <atomic>
#include <barrier>
#include <thread>

#include "base/common/units.h"
#include "cluster/metrics_client.h"
#include "mount/permissions_test.h"
#include "posix/acl.h"

namespace shoal::mount_test {
namespace {

using Clock = std::chrono::steady_clock;
using std::filesystem::create_directories;

// Longer than every lease on a name or on attributes.
constexpr Duration kLeaseExpiryDelay = 3s;

int try_stat(const path& file_path) {
  struct stat status = {};
  return get_errno(::stat(file_path.c_str(), &status));
}

// `probe` gives one result before `change`, and another after it. Both take the case's directory, which has
// "a/b/file", "empty" and "link". `probe` runs as kMember.
struct ChangeCase {
  std::string name;
  std::function<int(const path&)> change;
  std::function<std::int64_t(const path&)> probe;
};

std::vector<ChangeCase> list_change_cases() {
  const auto make_stat = [](const char* name) {
    return [name](const path& top) { return try_stat(top / name); };
  };
  const auto make_rename = [](const char* source, const char* destination) {
    return [=](const path& top) { return ::rename((top / source).c_str(), (top / destination).c_str()); };
  };
  const auto create_file = [](const path& top) {
    return ::mknod((top / "a/new").c_str(), S_IFREG | 0644, 0);
  };
  const auto deny_member = [](const path& top) {
    const std::string acl = encode_acl(
        {{ACL_USER_OBJ, 7}, {ACL_USER, 0, kMember.uid}, {ACL_GROUP_OBJ, 7}, {ACL_MASK, 7}, {ACL_OTHER, 0}});
    return ::setxattr((top / "a").c_str(), "system.posix_acl_access", acl.data(), acl.size(), 0);
  };
  return {
      {"rename_directory", make_rename("a", "renamed"), make_stat("a/b/file")},
      {"move_directory", make_rename("a/b", "empty/b"), make_stat("a/b/file")},
      {"replace_directory", make_rename("a", "empty"), make_stat("empty/b")},
      {"rename_onto_missing_name", make_rename("a/b/file", "a/new"), make_stat("a/new")},
      {"rename_symlink", make_rename("link", "renamed"), make_stat("link/file")},
      {"unlink", [](const path& top) { return ::unlink((top / "a/b/file").c_str()); }, make_stat("a/b/file")},
      {"rmdir", [](const path& top) { return ::rmdir((top / "empty").c_str()); }, make_stat("empty")},
      {"create", create_file, make_stat("a/new")},
      {"directory_time", create_file, [](const path& top) { return get_status(top / "a").st_mtim.tv_nsec; }},
      {"chmod_directory", [](const path& top) { return ::chmod((top / "a").c_str(), 0700); },
       make_stat("a/b/file")},
      {"chown_directory", [](const path& top) { return ::chown((top / "a").c_str(), 0, 0); },
       make_stat("a/b/file")},
      {"set_acl", deny_member, make_stat("a/b/file")},
      {"chmod_file", [](const path& top) { return ::chmod((top / "a/b/file").c_str(), 0600); },
       [](const path& top) {
         return get_errno(::faccessat(AT_FDCWD, (top / "a/b/file").c_str(), R_OK, AT_EACCESS));
       }},
      {"truncate", [](const path& top) { return ::truncate((top / "a/b/file").c_str(), 1); },
       [](const path& top) { return get_status(top / "a/b/file").st_size; }},
  };
}

// Affects only the calling thread.
void set_member_ids() {
  ::setfsgid(kSharedGroupId);
  ::setfsuid(kMember.uid);
}

class NameCoherenceTest : public PermissionsTest {
 protected:
  void SetUp() override {
    PermissionsTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    second_ = add_mount({"--metrics-address", get_metrics_address(cluster_, 0)});
    ASSERT_EQ(::chmod(mount_directory_.get_path().c_str(), 0755), 0);
  }

  void create_group_directories(const path& relative_path) {
    path directory = first_;
    for (const path& name : relative_path) {
      create_directories(directory /= name);
      ASSERT_EQ(::chown(directory.c_str(), kOwner.uid, kSharedGroupId), 0);
      ASSERT_EQ(::chmod(directory.c_str(), 0770), 0);
    }
  }

  void create_case_directory(const path& top) {
    create_group_directories(top / "a/b");
    create_group_directories(top / "empty");
    write_file(first_ / top / "a/b/file", "content");
    std::filesystem::create_symlink("a/b", first_ / top / "link");
  }

  double count_server_requests() {
    return scrape_metrics(get_metrics_address(cluster_, 0)).at("shoal_mount_server_requests_total");
  }

  // Repeats `function` as kMember until the second mount has answered it without a request to a server.
  void warm_caches(const std::function<void()>& function) {
    constexpr int kCallCount = 20;
    for (const auto deadline = Clock::now() + 2min; Clock::now() < deadline;) {
      const double request_count = count_server_requests();
      std::jthread([&] {
        set_member_ids();
        for (int call_count = 0; call_count < kCallCount; ++call_count) function();
      }).join();
      if (count_server_requests() - request_count < kCallCount) return;
    }
    ADD_FAILURE() << "the second mount answered no call from its cache";
  }

  // Runs every case while its probe is repeated. `run_changes` gets the function that makes all changes.
  void expect_no_stale_answer(const path& changing_mount,
                              const std::function<void(const std::function<void()>&)>& run_changes) {
    const std::vector<ChangeCase> cases = list_change_cases();
    for (const ChangeCase& test_case : cases) create_case_directory(test_case.name);
    std::vector<std::atomic<bool>> is_changed(cases.size());
    std::vector<std::jthread> probes;
    for (std::size_t index = 0; index < cases.size(); ++index) {
      const auto probe = [&, index] { return cases[index].probe(second_ / cases[index].name); };
      std::int64_t old_result = 0;
      warm_caches([&] { old_result = probe(); });
      probes.emplace_back([&, index, probe, old_result] {
        set_member_ids();
        for (int check_count = 0; check_count < 100; std::this_thread::sleep_for(500us)) {
          const bool was_changed = is_changed[index];
          const std::int64_t result = probe();
          ASSERT_TRUE(!was_changed || result != old_result) << cases[index].name;
          check_count += was_changed ? 1 : 0;
        }
        EXPECT_EQ(probe(), cases[index].probe(first_ / cases[index].name)) << cases[index].name;
      });
      // The repeating thread can be waiting for a stopped mount when the change ends.
      probes.emplace_back([&, index, probe, old_result] {
        set_member_ids();
        is_changed[index].wait(false);
        EXPECT_NE(probe(), old_result) << cases[index].name;
      });
    }
    run_changes([&] {
      std::vector<std::jthread> changes;
      changes.reserve(cases.size());
      for (std::size_t index = 0; index < cases.size(); ++index) {
        changes.emplace_back([&, index] {
          EXPECT_EQ(get_errno(cases[index].change(changing_mount / cases[index].name)), 0)
              << cases[index].name;
          is_changed[index] = true;
          is_changed[index].notify_all();
        });
      }
    });
  }
};

TEST_F(NameCoherenceTest, RemoteChangesAreVisibleAtOnce) {
  expect_no_stale_answer(first_, [](const auto& make_changes) { make_changes(); });
}

TEST_F(NameCoherenceTest, OwnChangesAreVisibleAtOnce) {
  expect_no_stale_answer(second_, [](const auto& make_changes) { make_changes(); });
}

TEST_F(NameCoherenceTest, StoppedMountGivesNoStaleAnswer) {
  expect_no_stale_answer(first_, [this](const auto& make_changes) {
    EXPECT_EQ(::kill(get_mount_process(second_), SIGSTOP), 0);
    make_changes();
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(::kill(get_mount_process(second_), SIGCONT), 0);
  });
}

TEST_F(NameCoherenceTest, CutOffMountAnswersNothingAfterItsLeases) {
  create_case_directory("top");
  const FileDescriptor directory = open_file(second_ / "top/a", O_PATH);
  const auto get_relative_status = [&](const char* name) {
    struct stat status = {};
    return get_errno(::fstatat(directory.get(), name, &status, AT_EMPTY_PATH));
  };
  const std::array names{"", "..", "b/file", "missing"};
  warm_caches([&] { std::ranges::for_each(names, get_relative_status); });
  cluster_.signal_nodes(cluster_.list_nodes(), SIGSTOP);
  std::this_thread::sleep_for(kLeaseExpiryDelay);
  std::atomic<bool> is_cut_off = true;
  std::vector<std::jthread> threads;
  threads.reserve(names.size());
  for (const char* name : names) {
    threads.emplace_back([&, name] {
      EXPECT_EQ(get_relative_status(name), name == names.back() ? ENOENT : 0) << name;
      EXPECT_FALSE(is_cut_off) << name;
    });
  }
  std::this_thread::sleep_for(300ms);
  is_cut_off = false;
  cluster_.signal_nodes(cluster_.list_nodes(), SIGCONT);
}

TEST_F(NameCoherenceTest, RenamedDentryIsRevalidated) {
  for (int round = 0; round < 5; ++round) {
    const path top = std::to_string(round);
    create_case_directory(top);
    const auto probe = [&] { EXPECT_EQ(try_open(second_ / top / "link", O_PATH | O_NOFOLLOW), 0); };
    warm_caches(probe);
    std::filesystem::rename(second_ / top / "link", second_ / top / "second");
    std::filesystem::rename(first_ / top / "second", first_ / top / "third");
    EXPECT_EQ(try_open(second_ / top / "second", O_PATH | O_NOFOLLOW), ENOENT);
  }
}

TEST_F(NameCoherenceTest, OnlyOneMountRenamesACachedName) {
  constexpr int kRoundCount = 60;
  for (int round = 0; round < kRoundCount; ++round) {
    create_directories(first_ / std::to_string(round));
    write_file(first_ / std::to_string(round) / "source", "");
  }
  for (int round = 0; round < kRoundCount; ++round) {
    std::barrier start(2);
    std::atomic<int> success_count = 0;
    const auto rename_source = [&](const path& directory, Duration delay) {
      for (const auto deadline = Clock::now() + 50ms; Clock::now() < deadline;)
        try_stat(directory / "source");
      start.arrive_and_wait();
      std::this_thread::sleep_for(delay);
      const int error_number =
          get_errno(::rename((directory / "source").c_str(), (directory / "claimed").c_str()));
      EXPECT_THAT(error_number, testing::AnyOf(0, ENOENT));
      success_count += error_number == 0 ? 1 : 0;
    };
    std::jthread other(rename_source, first_ / std::to_string(round), 0s);
    rename_source(second_ / std::to_string(round), round * 5us);
    other.join();
    ASSERT_EQ(success_count, 1) << "round " << round;
  }
}

// The kernel checks the owner for chmod without refreshing the attributes.
TEST_F(NameCoherenceTest, NewOwnerMayChangeTheModeThroughACachedName) {
  create_case_directory("top");
  for (const char* name : {"top/a/b/file", "top/empty"}) {
    const auto change_mode = [&] { return get_errno(::chmod((second_ / name).c_str(), 0700)); };
    const auto set_times = [&] {
      const std::array<timespec, 2> times{};
      return get_errno(::utimensat(AT_FDCWD, (second_ / name).c_str(), times.data(), 0));
    };
    warm_caches([&] { EXPECT_EQ(set_times(), EPERM); });
    ASSERT_EQ(::chown((first_ / name).c_str(), kMember.uid, kSharedGroupId), 0);
    std::jthread([&] {
      set_member_ids();
      EXPECT_EQ(set_times(), 0) << name;
      EXPECT_EQ(change_mode(), 0) << name;
    }).join();
  }
}

TEST_F(NameCoherenceTest, HardLinksOfACachedFileAreUsable) {
  create_case_directory("top");
  std::filesystem::create_hard_link(first_ / "top/a/b/file", first_ / "top/a/b/other");
  warm_caches([&] { get_status(second_ / "top/a/b/file"); });
  for (int round = 0; round < 100; ++round) {
    const FileDescriptor file = open_file(second_ / "top/a/b/file", O_PATH);
    const FileDescriptor other = open_file(second_ / "top/a/b/other", O_PATH);
    ASSERT_EQ(get_status(file).st_ino, get_status(other).st_ino);
  }
}

// Each file is used too few times for a read lease.
TEST_F(NameCoherenceTest, PathDescriptorSeesChangesUnderAShortLease) {
  const std::vector<std::function<void(const path&)>> changes{
      [](const path& file_path) { std::filesystem::remove(file_path); },
      [](const path& file_path) { std::filesystem::rename(file_path, file_path.string() + "-renamed"); },
      [](const path& file_path) {
        std::filesystem::create_hard_link(file_path, file_path.string() + "-link");
      },
      [](const path& file_path) { EXPECT_EQ(::chmod(file_path.c_str(), 0600), 0); },
      [](const path& file_path) { write_at(open_file(file_path, O_WRONLY), 0, "changed"); }};
  for (std::size_t case_index = 0; case_index < 2 * changes.size(); ++case_index) {
    const std::string name = std::to_string(case_index);
    write_file(first_ / name, "content");
    std::this_thread::sleep_for(200ms);  // The creator's short lease ends.
    const FileDescriptor file = open_file(second_ / name, O_PATH);
    const auto get_change_time = [&] {
      const timespec time = get_status(file).st_ctim;
      return std::pair(time.tv_sec, time.tv_nsec);
    };
    get_change_time();
    const auto old_change_time = get_change_time();
    changes[case_index / 2]((case_index % 2 == 0 ? first_ : second_) / name);
    EXPECT_NE(get_change_time(), old_change_time) << "case " << case_index;
  }
}

}  // namespace
}  // namespace shoal::mount_test
