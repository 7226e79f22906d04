// Slows a JVM's clocks and timers, so that a few cores can stand in for many. For LD_PRELOAD, on Linux with glibc.
//
// The file that SLOW_CLOCK names has three 64-bit numbers: from when to slow down, in ns by the wall clock and by the monotonic one,
// and how many times. The first two are 0 until then. TCP's timers and the disk keep their speed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>

enum { WALL, MONOTONIC, TIMES };

static const int64_t SECOND = 1000000000, DAY_S = 86400;
static volatile int64_t *plan;

#define NEXT(name) \
  static typeof(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

static int64_t planned(int what) {
  if (!plan) plan = mmap(0, 3 * sizeof *plan, PROT_READ, MAP_SHARED, open(getenv("SLOW_CLOCK"), O_RDONLY), 0);
  return plan[what];
}

static int64_t ns(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }

static struct timespec spec(int64_t ns) { return (struct timespec){ns / SECOND, ns % SECOND}; }

static int64_t to_real(int64_t slow, int clock) {
  int64_t from = planned(clock);
  return from && slow > from ? from + (slow - from) * planned(TIMES) : slow;
}

int clock_gettime(clockid_t id, struct timespec *time) {
  NEXT(clock_gettime);
  int result = next(id, time);
  int64_t from = id == CLOCK_REALTIME ? planned(WALL) : id == CLOCK_MONOTONIC ? planned(MONOTONIC) : 0;
  if (from && ns(time) > from) *time = spec(from + (ns(time) - from) / planned(TIMES));
  return result;
}

static struct timespec real_wait(struct timespec wait) {
  if (wait.tv_sec > DAY_S) return wait;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return spec(to_real(ns(&now) + ns(&wait), MONOTONIC) - to_real(ns(&now), MONOTONIC));
}

// A condition does not tell its clock, but only the wall clock has counted a billion seconds.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  NEXT(pthread_cond_timedwait);
  int clock = until->tv_sec > SECOND ? WALL : MONOTONIC;
  struct timespec real = until->tv_sec - planned(clock) / SECOND > DAY_S ? *until : spec(to_real(ns(until), clock));
  return next(condition, mutex, &real);
}

int epoll_wait(int epoll, struct epoll_event *events, int most, int ms) {
  NEXT(epoll_wait);
  struct timespec real = real_wait(spec(ms * 1000000L));
  return next(epoll, events, most, ms > 0 ? ns(&real) / 1000000 : ms);
}

int epoll_pwait2(int epoll, struct epoll_event *events, int most, const struct timespec *wait, const sigset_t *signals) {
  NEXT(epoll_pwait2);
  struct timespec real = real_wait(wait ? *wait : spec(0));
  return next(epoll, events, most, wait ? &real : 0, signals);
}

int timerfd_settime(int timer, int flags, const struct itimerspec *setting, struct itimerspec *old) {
  NEXT(timerfd_settime);
  struct itimerspec real = {setting->it_interval, flags ? setting->it_value : real_wait(setting->it_value)};
  return next(timer, flags, &real, old);
}
