"""The sale on a region of many hosts. See docs/region.md."""
