/* Adds the seconds in the file $CLOCK_OFFSET_DIRECTORY/NAME to the wall clock of `celldb node --name NAME`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

static volatile long long *offset_seconds;

__attribute__((constructor)) static void map_offset(int argument_count, char **arguments) {
    for (int index = 1; index + 1 < argument_count; index++) {
        if (strcmp(arguments[index], "--name") != 0) continue;
        char path[4096];
        snprintf(path, sizeof path, "%s/%s", getenv("CLOCK_OFFSET_DIRECTORY"), arguments[index + 1]);
        int file = open(path, O_RDONLY | O_CLOEXEC);
        if (file >= 0) offset_seconds = mmap(NULL, sizeof *offset_seconds, PROT_READ, MAP_SHARED, file, 0);
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*read_real_clock)(clockid_t, struct timespec *);
    if (!read_real_clock) read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_real_clock(clock, time);
    if (offset_seconds && clock == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
    return result;
}
