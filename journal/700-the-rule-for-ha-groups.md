# 700: The rule for HA groups
