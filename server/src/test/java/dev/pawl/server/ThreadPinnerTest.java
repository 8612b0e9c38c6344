package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pawl.storage.local.CpuAffinity;
import dev.pawl.storage.local.ThreadPriority;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPinnerTest {
  private final CpuPlan plan = new CpuPlan(List.of(4, 5, 8, 9));

  @Test
  void eachLoopThreadGetsItsOwnCpuUnderLoad() {
    plan.addSample(1.5);

    assertThat(plan.getCpus("pawl-io-1-1")).containsExactly(4);
    assertThat(plan.getCpus("pawl-wal-writer")).containsExactly(4);
    assertThat(plan.getCpus("pawl-loop-0")).containsExactly(5);
    assertThat(plan.getCpus("pawl-loop-2")).containsExactly(9);
    assertThat(plan.getCpus("pawl-store-merg")).containsExactly(4, 5, 8, 9);
  }

  @Test
  void threadsShareOneCpuUntilTheLoadHasClearlyRisen() {
    plan.addSample(0.3);
    plan.addSample(0.5);
    assertThat(plan.getCpus("pawl-loop-2")).isEqualTo(plan.getCpus("pawl-io-1-1")).hasSize(1);

    plan.addSample(0.6);
    plan.addSample(0.5);
    assertThat(plan.getCpus("pawl-loop-2")).containsExactly(9);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadThatAPinnedThreadStartsGetsAllCpusAgain() throws Exception {
    List<Integer> cpus = CpuAffinity.getCpus(0);
    assumeTrue(cpus.size() > 1);
    ThreadPinner pinner = new ThreadPinner(new CpuPlan(cpus));
    try (ExecutorService parent = createExecutor("pawl-wal-syncer-0");
        ExecutorService child = createExecutor("pawl-store-0")) {
      assertThat(getCpus(parent)).isEqualTo(cpus);
      pinner.visitThreads();
      assertThat(parent.submit(() -> getCpus(child)).get()).containsExactly(cpus.getFirst());

      pinner.visitThreads();

      assertThat(getCpus(parent)).containsExactly(cpus.getFirst());
      assertThat(getCpus(child)).isEqualTo(cpus);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyBackgroundThreadsLosePriority() throws Exception {
    List<Integer> cpus = CpuAffinity.getCpus(0);
    int initialValue = ThreadPriority.getNiceValue(0);
    assumeTrue(cpus.size() > 1 && initialValue < 19);
    ThreadPinner pinner = new ThreadPinner(new CpuPlan(cpus));
    try (ExecutorService reader = createExecutor("pawl-wal-reader-0")) {
      assertThat(getCpus(reader)).isEqualTo(cpus);
      pinner.visitThreads();
      pinner.visitThreads();

      assertThat(reader.submit(() -> ThreadPriority.getNiceValue(0)).get())
          .isGreaterThan(initialValue);
      assertThat(ThreadPriority.getNiceValue(0)).isEqualTo(initialValue);
    }
  }

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).factory());
  }

  private static List<Integer> getCpus(ExecutorService executor) throws Exception {
    return executor.submit(() -> CpuAffinity.getCpus(0)).get();
  }
}
