package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, driven through the programs on the PATH. */
final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(requireProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1400,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(requireProgram("chromedriver"))
                .build(),
            options);
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
  }

  void openPage(String url) {
    driver.get(url);
  }

  void switchToWindow(String name) {
    driver.switchTo().window(name);
  }

  /** Closes the current window, and returns to the only other one. */
  void closeWindow() {
    driver.close();
    switchToWindow(driver.getWindowHandles().iterator().next());
  }

  void setScreenWidth(int widthPixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", widthPixels, "height", 1600, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Waits until a visible element matches. */
  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector + ":not([hidden], [hidden] *)"));
  }

  /** Presses the mouse button on a matching element that updates may replace, and keeps it down. */
  void pressMouse(String selector) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      assertThat(deadlineNanos - System.nanoTime()).as("a press on '%s'", selector).isPositive();
      try {
        new Actions(driver).clickAndHold(findElement(selector)).perform();
        if (!getText(selector + ":active").isEmpty()) {
          return;
        }
      } catch (StaleElementReferenceException _) {
        // An update came before the press.
      }
      new Actions(driver).moveToLocation(0, 0).release().perform();
    }
  }

  void releaseMouse() {
    new Actions(driver).release().perform();
  }

  Object evaluate(String expression, Object... arguments) {
    return driver.executeScript("return " + expression, arguments);
  }

  /** Returns the text of all matching elements. */
  String getText(String selector) {
    return (String)
        evaluate(
            "[...document.querySelectorAll(arguments[0])].map(e => e.textContent).join()",
            selector);
  }

  void waitForText(String selector, String expected) throws InterruptedException {
    waitForText(selector, text -> text.contains(expected));
  }

  void waitForText(String selector, Predicate<String> condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.test(getText(selector))) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("'%s' in the page: %s", selector, getText("main"))
          .isPositive();
      Thread.sleep(100);
    }
  }

  /** Returns the errors since the last call: exceptions, failed loads and policy violations. */
  List<String> takeErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  /** Skips the test if the program is missing, unless the environment variable CI is set. */
  static File requireProgram(String name) {
    Optional<File> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    if (program.isEmpty()) {
      String reason = name + " is not on the PATH";
      assertThat(System.getenv("CI")).withFailMessage(reason).isNull();
      System.err.println("SKIPPED: " + reason);
      assumeTrue(false, reason);
    }
    return program.orElseThrow();
  }
}
