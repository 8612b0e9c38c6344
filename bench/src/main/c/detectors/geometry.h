/* An equirectangular projection, accurate to about 0.5% over tens of kilometers. */
#ifndef GEOMETRY_H
#define GEOMETRY_H

#define METERS_PER_DEGREE 111195.0

/* Returns the shorter way east, which may cross the 180th meridian. `half_turn` is 180 degrees. */
static inline double wrap_longitude(double east, double half_turn) {
  if (__builtin_expect(__builtin_fabs(east) <= half_turn, 1)) return east;
  return east > 0 ? east - 2 * half_turn : east + 2 * half_turn;
}

/* Returns the length of a degree of longitude divided by that of a degree of latitude. */
static inline double get_longitude_scale(double latitude_degrees) {
  double radians = latitude_degrees * 0.017453292519943295;
  double square = radians * radians;
  /* The Taylor series of the cosine. */
  return 1 + square * (-1.0 / 2 + square * (1.0 / 24 + square * (-1.0 / 720)));
}

#endif
